package relay

import (
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// leftBehind is what a transaction leaves on its backend.
type leftBehind struct {
	read  bool // by the epilogue
	found session.Holdings

	statements int               // that have been sent
	asksMore   bool              // one of them may ask for a holding other than an advisory lock
	redefines  bool              // or is DDL, other than of temporary functions
	xactLocks  bool              // or asks for an advisory lock of the transaction's
	unsure     control.Assurance // what its commit cannot give
	copies     copies
	text       freeText

	cursor    *cursorCopy
	rewritten [][]byte // see writtenOut
	shown     *session.Settings
}

// escapesAnalysis is unseen, but for the transaction's temporary functions. A call of one is followed, or else counts as unknown.
func (s *Session) escapesAnalysis(st *effects.Statement) bool {
	const temporary = effects.MakesTemporaryFunction | effects.DropsTemporaryFunction
	l := &s.w.holdings
	l.redefines = l.redefines || s.w.flags&effects.Schema != 0
	escapes := s.w.stale || s.unseen(st) && (st.Unseen || l.redefines || s.pin&session.TemporaryObjects != 0)
	l.redefines = l.redefines || st.Flags&effects.Defines == effects.Defines && (st.Traits&temporary == 0 || st.RunsCode)
	return escapes
}

// note follows a statement that is being sent. unseen says that it may do more than its analysis shows.
func (l *leftBehind) note(st *effects.Statement, unseen bool) {
	l.statements++
	l.text.ran = l.text.ran || st.Splices
	l.asksMore = l.asksMore || st.Flags&effects.Acquires != 0 && (st.Flags&effects.SessionLock == 0 || st.RunsCode || st.IsCursor || st.Flags&effects.Defines == effects.Defines)
	if st.Flags&effects.Locks != 0 && !st.IsLock {
		l.xactLocks, l.unsure = true, l.unsure|control.NoUnloggedLock
	}
	if l.copies.note(st); st.Hidden&effects.Notifies != 0 {
		l.unsure |= control.NoNotification
	}
	if unseen || st.Flags&(effects.Opaque|effects.Outside) != 0 {
		l.unsure = control.FullAssurance
	}
}

// assurance is what the commit can give.
func (l *leftBehind) assurance() control.Assurance {
	if l.copies.expected > 0 {
		return control.NoUnloggedLock &^ l.unsure
	}
	return control.FullAssurance &^ l.unsure
}

// isNothing reports whether the backend is known to be free of holdings.
func (l leftBehind) isNothing() bool { return l.read && l.found == 0 }

// nextPin says what will tie the session to its backend, by what the transaction is known to leave there.
func (s *Session) nextPin() session.Holdings {
	switch w := s.w; {
	case s.hub != nil && w.executed:
		return session.Channels
	case w.doubts.Opaque(), w.doubts.Blind(), s.pin == session.Unnamed, w.mayCommit && w.commit.ByItself():
		return session.Unnamed
	case w.holdings.read:
		return w.holdings.found
	}
	return s.pin
}

func (s *Session) setPin(pin session.Holdings) {
	if s.pin == 0 && pin != 0 {
		s.r.pinned++
		s.pinnedAt = s.r.now
	} else if s.pin != 0 && pin == 0 {
		s.r.pinned--
	}
	if s.pin = pin; pin&session.TemporaryObjects == 0 && s.backend != nil {
		s.backend.triggers.Detach()
	}
}

// mayHaveAcquired reports whether the transaction may have left something that pins. Plain DDL does if the search path says so.
func (s *Session) mayHaveAcquired() bool {
	w, path := s.w, s.searchPath()
	if value, _ := w.delta.Value("search_path"); value != nil {
		path += *value
	}
	return w.flags&effects.Acquires != 0 || w.flags&effects.Holds != 0 && (w.holdings.read || strings.Contains(path, "pg_temp"))
}

var sqlBuiltinHoldings = session.Own(probe.BuiltinHoldings)

func (s *Session) readHoldings() {
	switch {
	case s.class.db.Analyzer().Builtin():
		s.run(sqlBuiltinHoldings, exchange.Epilogue).reads = exchange.Holdings
	case s.w.holdings.text.ran:
		s.run(sqlAllHoldings, exchange.Epilogue).reads = exchange.HoldingsOfText
	default:
		s.run(sqlHoldings, exchange.Epilogue).reads = exchange.Holdings
	}
}

// noteFailed follows a statement that has failed with an error other than a mistake in its text. No rollback
// takes back a seed or a connection, so one that is not understood may have left as much as if it had succeeded.
func (s *Session) noteFailed(st *effects.Statement, failure []byte) {
	if flags := s.flagsOf(st); flags&effects.Opaque != 0 && (flags&effects.Unparsed == 0 || len(wire.Field(failure, 'W')) > 0) {
		s.w.doubts.LoseTrack()
	}
}

func (w *work) gotHoldings(row *wire.Reader) {
	w.holdings.read, w.holdings.found = true, holdingsIn(row)
}

func holdingsIn(row *wire.Reader) (found session.Holdings) {
	for kind := session.TemporaryObjects; kind <= session.HeldCursors; kind <<= 1 {
		if isTrue(row.Value()) {
			found |= kind
		}
	}
	return found
}

// anyHoldings is what a transaction may have left if the epilogue has not said.
const anyHoldings = session.TemporaryObjects | session.AdvisoryLocks | session.HeldCursors

// errHoldingLost is errStateLost for what pins a session, or would have.
func errHoldingLost(lost session.Holdings) *wire.Error {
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

var errChangesLost = failure.StateLost(replay.SessionSettings, "the settings or channels that its last transaction may have changed")
