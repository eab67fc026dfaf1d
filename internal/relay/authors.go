package relay

import (
	"slices"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
)

// Work that commits with no marker names its client in the log all the same, for whoever must account for a lost proxy.

var sqlNamePreparer, sqlNameCaller = session.Own(probe.NamePreparer, oidText), session.Own(probe.NameCaller, oidText)

func (s *Session) namePreparer(stmts []effects.Statement) {
	if len(stmts) == 1 && stmts[0].Kind == effects.PrepareTransaction && s.w.flags&markable != 0 && s.w.inBlock() && !s.class.db.analyzer.Builtin() {
		s.run(sqlNamePreparer, support, s.blankToken())
	}
}

// namesCaller reports whether the prelude must do that.
func (s *Session) namesCaller(stmts []effects.Statement) bool {
	return len(stmts) == 1 && (stmts[0].MayCommit || stmts[0].Flags&effects.Opaque != 0) && s.w.comesFirstInTransaction(stmts) && !s.class.db.analyzer.Builtin()
}

// blankToken names the client, and no commit.
func (s *Session) blankToken() []byte {
	return s.appendAuthor(slices.Repeat([]byte{'A'}, control.SecretDigits))
}
