package commit

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// Work that commits with no marker names its client in the log all the same, for whoever must account for a lost proxy.

// The statements that do so take a token: a preparer's is a commit's, and a caller's is blank.
var (
	NamePreparer = session.Own(probe.NamePreparer, exchange.OIDText)
	NameCaller   = session.Own(probe.NameCaller, exchange.OIDText)
)

// Naming is how far an attempt has come with that.
type Naming struct {
	owed  bool // it may have written what only a marker or a name would show its client for
	named bool
}

// Note takes a statement that is being sent. flags include those of what it executes.
func (n *Naming) Note(st *effects.Statement, flags effects.Flags, inBlock bool) {
	if flags&Markable != 0 && (flags&effects.OwnTransaction == 0 || flags&effects.Opaque != 0 || st.MayCommit || inBlock) {
		n.owed = true
	}
}

// Name follows one of the statements.
func (n *Naming) Name() { n.named = true }

func (n *Naming) Named() bool { return n.named }
func (n *Naming) Owed() bool  { return n.owed && !n.named }

// CommitsUnseen reports whether a statement that runs alone may commit writes by itself. flags are as for Note.
func CommitsUnseen(st *effects.Statement, flags effects.Flags) bool {
	flags |= st.Flags
	return flags&effects.OwnTransaction != 0 && (st.MayCommit || flags&effects.Opaque != 0)
}

// PreparesWrites reports whether statements are the PREPARE TRANSACTION of one that has had those effects and matters.
func PreparesWrites(stmts []effects.Statement, flags effects.Flags) bool {
	return len(stmts) == 1 && stmts[0].Kind == effects.PrepareTransaction && flags&Markable != 0
}
