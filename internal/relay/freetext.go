package relay

import (
	"maps"

	"holdfast/internal/probe"
	"holdfast/internal/replay"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// Free text in dynamic SQL can take a lock, make a temporary table, hold a cursor, listen or prepare, and no analysis shows it. So the epilogue
// asks for all of those. Unless the text is in plain sight they are also asked for behind its statement, in case the backend is lost before then.

var (
	sqlAllHoldings   = session.Own(probe.AllHoldings)
	sqlHoldingsSoFar = session.Own(probe.HoldingsSoFar)
)

// freeText is what an attempt knows of that.
type freeText struct {
	ran     bool
	unasked bool
	found   session.Holdings // by the latest answer, whatever took them
}

func (s *Session) askWhatTextHolds() {
	t := &s.w.holdings.text
	if t.unasked && s.class.db.analyzer.ListsLocks() {
		s.run(sqlHoldingsSoFar, support).reads = holdingsOfText
	}
	t.unasked = false
}

// gotWhatTextHolds takes either answer. The proxy cannot move a channel on which the backend itself listens.
func (s *Session) gotWhatTextHolds(role role, row *wire.Reader) {
	w, b := s.w, s.backend
	found, listens, prepared := holdingsIn(row), isTrue(row.Value()), parseStatements(row.Value())
	known := func(name string, _ []byte) bool { return b.statements[name] != nil || reserved([]byte(name)) }
	if maps.DeleteFunc(prepared, known); role == epilogue {
		s.adoptStatements(prepared)
		maps.DeleteFunc(prepared, known)
	}
	if found&session.TemporaryObjects != 0 {
		b.usedTemp, b.private = true, true // see noteSoil
		s.noteTemporarySchema()
	}
	if listens || len(prepared) > 0 {
		found = session.Unnamed
	}
	if w.holdings.text.found = found; role == epilogue {
		w.holdings.read, w.holdings.found = true, found
	}
}

// heardWhatItLeaves reports whether the commit may be sent. One that survives its backend must not be the only word of what the transaction has left.
func (s *Session) heardWhatItLeaves() bool {
	w := s.w
	return w.doubts.unnamed == noSettings || w.read || w.erred || s.caughtUp()
}

// lostOutOfSight names what the session loses with its backend, of the state that no analysis has shown.
func (w *work) lostOutOfSight(mayHaveCommitted bool) *wire.Error {
	const outlastsRollback = session.AdvisoryLocks | session.Unnamed
	switch found := w.holdings.text.found; {
	case found&outlastsRollback != 0, found != 0 && mayHaveCommitted:
		return errHoldingLost(found)
	case w.doubts.unsettled != "" && mayHaveCommitted:
		return errStateLost(replay.SessionSettings, "the setting "+w.doubts.unsettled)
	case w.doubts.late && mayHaveCommitted && !w.holdings.read:
		return errStateLost(replay.UnknownState, "whatever a deferred trigger may have left in it")
	}
	return nil
}
