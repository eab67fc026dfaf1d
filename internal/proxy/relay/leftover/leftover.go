// Package leftover knows what a transaction leaves on its backend, and so what ties its session to that, and what its commit can vouch for.
package leftover

import (
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Account is what is known of that for one attempt.
type Account struct {
	read  bool // by the epilogue
	found session.Holdings

	statements   int               // that have been sent
	asksMore     bool              // one of them may ask for a holding other than an advisory lock
	redefines    bool              // or is DDL, other than of temporary functions
	hidesLocks   bool              // or may take or free one of the session's unseen
	xactLocks    bool              // or asks for an advisory lock of the transaction's
	codeNotifies bool              // or runs stored code that may notify
	unsure       control.Assurance // what its commit cannot give
	Copies       listen.Copies
}

// Escapes comes before Sent. unseen says that a statement may do more than its analysis shows, which does not count
// if that is only for the transaction's temporary functions: a call of one is followed, or else is unknown. flags are the transaction's so far.
func (l *Account) Escapes(st *effects.Statement, flags effects.Flags, pin session.Holdings, unseen bool) bool {
	const temporary = effects.MakesTemporaryFunction | effects.DropsTemporaryFunction
	l.redefines = l.redefines || flags&effects.Schema != 0
	escapes := unseen && (st.Unseen || l.redefines || pin&session.TemporaryObjects != 0)
	l.redefines = l.redefines || st.Flags&effects.Defines == effects.Defines && (st.Traits&temporary == 0 || st.RunsCode)
	return escapes
}

// Sent follows a statement that is being sent. unseen says that it may do more than its analysis shows.
func (l *Account) Sent(st *effects.Statement, unseen bool) {
	l.statements++
	l.hidesLocks = l.hidesLocks || unseen || st.Splices || st.Flags&effects.Opaque != 0 || st.RunsCode && st.Flags&effects.Holds != 0
	l.asksMore = l.asksMore || st.Flags&effects.Acquires != 0 && (st.Flags&effects.SessionLock == 0 || st.RunsCode || st.IsCursor || st.Flags&effects.Defines == effects.Defines)
	if st.Flags&effects.Locks != 0 && !st.IsLock {
		l.xactLocks, l.unsure = true, l.unsure|control.NoUnloggedLock
	}
	if l.Copies.Note(st); st.Hidden&effects.Notifies != 0 {
		l.codeNotifies, l.unsure = true, l.unsure|control.NoNotification
	}
	if unseen || st.Flags&(effects.Opaque|effects.Outside) != 0 {
		l.unsure = control.FullAssurance
	}
}

// Assurance is what the commit can give.
func (l *Account) Assurance() control.Assurance {
	if l.Copies.Expected() {
		return control.NoUnloggedLock &^ l.unsure
	}
	return control.FullAssurance &^ l.unsure
}

// IsNothing reports whether the backend is known to be free of holdings.
func (l *Account) IsNothing() bool { return l.read && l.found == 0 }

// Statements counts those that have been sent.
func (l *Account) Statements() int { return l.statements }

// HasXactLocks reports whether one of them asks for an advisory lock of the transaction's.
func (l *Account) HasXactLocks() bool { return l.xactLocks }

// HidesLocks reports whether one of them may take or free a session advisory lock, and its text does not show that.
func (l *Account) HidesLocks() bool { return l.hidesLocks }

// TookUnloggedLock follows one that may take an advisory lock of which the WAL will not tell.
func (l *Account) TookUnloggedLock() { l.unsure |= control.NoUnloggedLock }

// MayNotifyUnseen reports whether the transaction may have notifications that its text does not show.
func (l *Account) MayNotifyUnseen() bool { return l.unsure&control.NoNotification != 0 }

// CodeMayNotify reports whether that is for stored code which is known to do so.
func (l *Account) CodeMayNotify() bool { return l.codeNotifies }

// SignOff ends its notifications. It returns the record of their copies, if those are all of them.
func (l *Account) SignOff(database string, key *control.AuthorKey) (record []byte) {
	if !l.MayNotifyUnseen() {
		record = l.Copies.Record(database, key)
	}
	l.unsure |= control.NoNotification // a claim must find each commit that its hub may have heard of
	return record
}

// Got takes what the epilogue has found.
func (l *Account) Got(found session.Holdings) { l.read, l.found = true, found }

// Found returns that, once it is Read.
func (l *Account) Found() session.Holdings { return l.found }

// Read reports whether the epilogue has answered.
func (l *Account) Read() bool { return l.read }

// LocksClaimed says that the session's advisory locks no longer depend on the commit. It returns the effects that the transaction then lacks.
func (l *Account) LocksClaimed() (ruledOut effects.Flags) {
	if l.found &^= session.AdvisoryLocks; !l.asksMore {
		ruledOut = effects.Acquires
	}
	return ruledOut | effects.SessionLock
}

// In reads the holdings from the start of a probe's row.
func In(row *wire.Reader) (found session.Holdings) {
	for kind := session.TemporaryObjects; kind <= session.HeldCursors; kind <<= 1 {
		if exchange.IsTrue(row.Value()) {
			found |= kind
		}
	}
	return found
}

// Any is what a transaction may have left if the epilogue has not said.
const Any = session.TemporaryObjects | session.AdvisoryLocks | session.HeldCursors

// Lost is the error for the loss of what pins a session, or would have.
func Lost(lost session.Holdings) *wire.Error {
	cause := replay.HeldCursors
	switch {
	case lost&session.Unnamed != 0:
		cause = replay.UnknownState
	case lost&session.Channels != 0:
		cause = replay.Listener
	case lost&session.TemporaryObjects != 0:
		cause = replay.TemporaryTables
	case lost&session.AdvisoryLocks != 0:
		cause = replay.AdvisoryLocks
	}
	return failure.StateLost(cause, lost.String())
}

// ErrChangesLost ends a session whose epilogue has not answered.
var ErrChangesLost = failure.StateLost(replay.SessionSettings, "the settings or channels that its last transaction may have changed")

var (
	sqlHoldings        = session.Own(probe.Holdings)
	sqlButLocks        = session.Own(probe.HoldingsButLocks)
	sqlBuiltinHoldings = session.Own(probe.BuiltinHoldings)
	sqlAllHoldings     = session.Own(probe.AllHoldings)
)

// Ask has the epilogue find what is left, in the built-in database or after hidden text if so. counted says that the advisory locks are known.
func Ask(to exchange.Sender, builtin, afterText, counted bool) {
	switch {
	case builtin:
		to.Ask(sqlBuiltinHoldings, exchange.Epilogue, exchange.Holdings, "")
	case afterText:
		to.Ask(sqlAllHoldings, exchange.Epilogue, exchange.HoldingsOfText, "")
	case counted:
		to.Ask(sqlButLocks, exchange.Epilogue, exchange.HoldingsButLocks, "")
	default:
		to.Ask(sqlHoldings, exchange.Epilogue, exchange.Holdings, "")
	}
}

// MayHaveAcquired reports whether a transaction with those effects may have left something that pins. Plain DDL does if the search path says so.
func (l *Account) MayHaveAcquired(flags effects.Flags, path string, delta *session.Delta) bool {
	if value, _ := delta.Value("search_path"); value != nil {
		path += *value
	}
	return flags&effects.Acquires != 0 || flags&effects.Holds != 0 && (l.read || strings.Contains(path, "pg_temp"))
}
