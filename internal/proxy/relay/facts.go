package relay

import (
	"encoding/binary"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// What a failover would need to know of an open transaction is asked in one statement, however much that is.

// sqlFacts has the statement for each set.
var sqlFacts = func() (all [probe.AllFacts + 1]*session.Statement) {
	for i := range all {
		if f := probe.Facts(i); f&probe.LastValue != 0 {
			all[i] = session.Own(f.Query(), exchange.OIDOID)
		} else {
			all[i] = session.Own(f.Query())
		}
	}
	return all
}()

// askFacts sends the statement, if there is anything to ask.
func (s *Session) askFacts(f probe.Facts, sequence uint32) {
	if s.class.db.Analyzer().Builtin() {
		f &^= probe.SettingsHash | probe.SequenceState // its defaults are fixed, and it keeps no reservations
	} else if f&probe.SettingsHash != 0 {
		f = f&^probe.SettingsHash | s.factsForHash()
	}
	var e *expect
	switch {
	case f == 0:
		return
	case f == probe.Isolation:
		e = s.run(sqlIsolation, exchange.Support)
	case f&probe.LastValue != 0:
		e = s.run(sqlFacts[f], exchange.Support, binary.BigEndian.AppendUint32(nil, sequence))
	default:
		e = s.run(sqlFacts[f], exchange.Support)
	}
	if e.reads, e.facts, e.oid = exchange.TransactionFacts, f, sequence; f&probe.Invalidated != 0 {
		s.backend.checks.Send(false)
		e.reads = exchange.SchemaChecked
	}
}

func (s *Session) gotFacts(e expect, row *wire.Reader) {
	w, b := s.w, s.backend
	for f := probe.Facts(1); f <= e.facts && s.backend == b; f <<= 1 { // an answer can fail a replay
		switch e.facts & f {
		case probe.Invalidated:
			row.Value() // the backend has taken it
		case probe.Isolation:
			s.gotIsolation(row.Value())
		case probe.XID, probe.XIDIfAssigned:
			w.tenure.GotXID(row.Value())
		case probe.StartTime:
			w.values.Began(row.Value())
		case probe.LoadedAt:
			if at := row.Value(); e.facts&probe.SettingsHash != 0 {
				s.gotLoadedAt(at, row.Value())
			} else {
				s.gotLoadedAt(at, nil)
			}
		case probe.Snapshot:
			w.tenure.GotSnapshot(row.Value())
		case probe.LastValue:
			s.gotLastValue(e.oid, row) // with the SequenceState
		}
	}
}

// owedIsolation returns that fact once, if openBlock has left it to be asked.
func (w *work) owedIsolation() probe.Facts {
	if !w.own.has(owesIsolation) {
		return 0
	}
	w.own &^= owesIsolation
	return probe.Isolation
}

// factsBefore returns what must be asked ahead of statements that are about to run in a block.
func (s *Session) factsBefore(next []effects.Statement) (f probe.Facts) {
	w := s.w
	if s.needsXID(next) {
		f = w.tenure.AskBefore(w.soFar(), !w.history.Recovered() && len(next) == 1 && w.tenure.OnlyWritesRows(s.inContext(&next[0])) && !w.stale && !w.avoid.Distrusted())
	}
	// A snapshot is asked ahead of the first write that rests on other rows. Without it, the commits of the last few milliseconds would count as unseen.
	for i := 0; i < len(next) && !w.tenure.HasSight(); i++ {
		if on, _ := w.tenure.DependencyOf(s.inContext(&next[i])); on == effects.OnOtherRows {
			return f | s.takeSight(&next[0])
		}
	}
	return f
}

func (w *work) soFar() tenure.SoFar {
	return tenure.SoFar{Flags: w.flags, Changes: w.delta.Len(), HeardSettings: w.own.has(heardSettings)}
}

// factsAfter returns what must be asked at the end of a request, apart from sequences.
func (s *Session) factsAfter() probe.Facts {
	if !s.needsXID(nil) {
		return 0
	}
	return s.w.tenure.AskAfter(s.w.soFar(), lasting)
}

// needsXID reports whether a write has been sent or is next, and a query would not take the snapshot too soon.
func (s *Session) needsXID(next []effects.Statement) bool {
	w := s.w
	if !w.tenure.LacksXID() {
		return false
	}
	writes := w.tenure.MayHaveWritten(w.flags)
	for i := range next {
		writes = writes || s.flagsOf(&next[i])&effects.Writes != 0 || tenure.HoldsRows(&next[i]) // which relies on its tables' locks
	}
	return writes && w.basis.Bar(w.asRun()) == "" && (w.snapshotTaken || len(next) > 0 && effects.TakesSnapshot(&next[0]))
}
