package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// Work that commits with no marker names its client in the log all the same, for whoever must account for a lost proxy.

var sqlNamePreparer, sqlNameCaller = session.Own(probe.NamePreparer, exchange.OIDText), session.Own(probe.NameCaller, exchange.OIDText)

func (s *Session) namePreparer(stmts []effects.Statement) {
	if len(stmts) == 1 && stmts[0].Kind == effects.PrepareTransaction && s.w.flags&markable != 0 && s.w.inBlock() && !s.class.db.Analyzer().Builtin() {
		s.w.own |= namedClient
		s.run(sqlNamePreparer, exchange.Support, s.blankToken())
	}
}

func (s *Session) nameCaller(role exchange.Role) {
	s.w.own |= namedClient
	s.run(sqlNameCaller, role, s.blankToken())
}

// namesCaller reports whether that must come ahead of a statement outside a block.
func (s *Session) namesCaller(stmts []effects.Statement) bool {
	if len(stmts) != 1 || s.w.inBlock() || s.w.Script.Several() || s.class.db.Analyzer().Builtin() {
		return false
	}
	flags := stmts[0].Flags | s.flagsOf(&stmts[0])
	return flags&effects.OwnTransaction != 0 && (stmts[0].MayCommit || flags&effects.Opaque != 0)
}

// nameAhead is for statements that may commit and have not had the prelude to themselves. It runs nothing where that would
// change them: ahead of what would otherwise be the first to run in its transaction, or of a block's snapshot.
func (s *Session) nameAhead(stmts []effects.Statement, bind []byte) {
	w := s.w
	if bind != nil && len(bind) == 0 || w.own.has(namedClient) {
		return
	}
	for i := range stmts {
		flags := s.flagsOf(&stmts[i])
		if flags&markable != 0 && (flags&effects.OwnTransaction == 0 || flags&effects.Opaque != 0 || stmts[i].MayCommit || w.inBlock()) {
			w.own |= owesName
		}
	}
	followsAnother := w.flight.Implicit() && (w.completed || w.flags&effects.OwnTransaction == 0)
	if s.namesCaller(stmts) && (!w.executed || followsAnother) ||
		w.inBlock() && w.snapshotTaken && effects.AnyOf(stmts, effects.Unparsed) && !s.class.db.Analyzer().Builtin() {
		s.runAheadOf(stmts, s.nameCaller)
	}
}

// nameAtCommit takes the marker's place for a write that shares its attempt with a statement that commits by itself.
func (s *Session) nameAtCommit() {
	w := s.w
	if w.commit.ByItself() && w.own.has(owesName) && !w.own.has(namedClient) && (w.flight.Implicit() || w.inBlock()) && !s.class.db.Analyzer().Builtin() {
		s.nameCaller(exchange.Closing)
	}
}

// blankToken names the client, and no commit.
func (s *Session) blankToken() []byte {
	return s.appendAuthor(slices.Repeat([]byte{'A'}, control.SecretDigits))
}
