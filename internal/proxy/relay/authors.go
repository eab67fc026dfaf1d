package relay

import (
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// author is the session's client, as the log names it; see commit.Naming.
func (s *Session) author() commit.Author {
	return commit.Author{Proxy: s.r.cfg.Proxy, Key: s.r.cfg.AuthorKey, PID: s.key.PID, Address: s.address}
}

// signedToken is the latest that a session has needed. A marker and each checkpoint have it, and signing is costly.
type signedToken struct {
	number uint64
	text   []byte
}

// token returns that of the session's commit, which is valid until its next.
func (s *Session) token() []byte {
	t, c := &s.w.token, &s.w.commit
	if t.number != c.Token || t.text == nil {
		t.number, t.text = c.Token, s.author().Sign(s.r.tokens.AppendSecret(t.text[:0], c.Token), c.From)
	}
	return t.text
}

// appendToken copies it.
func (s *Session) appendToken(dst []byte) []byte { return append(dst, s.token()...) }

func (s *Session) namePreparer(stmts []effects.Statement) {
	if r, w := s.r, s.w; commit.PreparesWrites(stmts, w.flags) && w.inBlock() && !s.class.db.Analyzer().Builtin() {
		w.naming.Name()
		from := control.Position{Epoch: r.view.Epoch, LSN: r.frontier.Latest.Safe}
		s.run(commit.NamePreparer, exchange.Support, s.author().Sign(r.tokens.AppendSecret(nil, r.tokens.Number(0)), from))
	}
}

func (s *Session) nameCaller(role exchange.Role) {
	s.w.naming.Name()
	s.run(commit.NameCaller, role, s.author().Blank())
}

// namesCaller reports whether that must come ahead of a statement outside a block.
func (s *Session) namesCaller(stmts []effects.Statement) bool {
	return len(stmts) == 1 && !s.w.inBlock() && !s.w.Script.Several() && !s.class.db.Analyzer().Builtin() && commit.CommitsUnseen(&stmts[0], s.flagsOf(&stmts[0]))
}

// nameAhead is for statements that may commit and have not had the prelude to themselves. It runs nothing where that would
// change them: ahead of what would otherwise be the first to run in its transaction, or of a block's snapshot.
func (s *Session) nameAhead(stmts []effects.Statement, bind []byte) {
	w := s.w
	if bind != nil && len(bind) == 0 || w.naming.Named() {
		return
	}
	for i := range stmts {
		w.naming.Note(&stmts[i], s.flagsOf(&stmts[i]), w.inBlock())
	}
	followsAnother := w.flight.Implicit() && (w.pipeline.Completed() || w.flags&effects.OwnTransaction == 0)
	if s.namesCaller(stmts) && (!w.executed || followsAnother) ||
		w.inBlock() && w.snapshotTaken && effects.AnyOf(stmts, effects.Unparsed) && !s.class.db.Analyzer().Builtin() {
		s.runAheadOf(stmts, s.nameCaller)
	}
}
