package relay

import (
	"encoding/binary"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// What a failover would need to know of an open transaction is asked in one statement, however much that is.

// askFacts sends the statement, if there is anything to ask.
func (s *Session) askFacts(f probe.Facts, sequence uint32) {
	if s.class.db.Analyzer().Builtin() {
		f &^= probe.SettingsHash | probe.SequenceState // its defaults are fixed, and it keeps no reservations
	} else if f&probe.SettingsHash != 0 {
		f = f&^probe.SettingsHash | s.carrying().FactsForHash(s.w.history.Recovered() || s.w.flags&commit.Lasting != 0)
	}
	var e *expect
	switch {
	case f == 0:
		return
	case f == probe.Isolation:
		e = s.run(sqlIsolation, exchange.Support)
	case f&probe.LastValue != 0:
		e = s.run(tenure.Asking(f), exchange.Support, binary.BigEndian.AppendUint32(nil, sequence))
	default:
		e = s.run(tenure.Asking(f), exchange.Support)
	}
	if e.wants(want{reads: exchange.TransactionFacts, facts: f, oid: sequence}); f&probe.Invalidated != 0 {
		s.backend.checks.Send(false)
		e.readAs(exchange.SchemaChecked)
	}
}

func (s *Session) gotFacts(e expect, row *wire.Reader) {
	w, b := s.w, s.backend
	for f := probe.Facts(1); f <= e.facts && s.backend == b; f <<= 1 { // an answer can fail a replay
		switch e.facts & f {
		case probe.Invalidated:
			row.Value() // the backend has taken it
		case probe.Isolation:
			s.take(w.gotIsolation(row.Value()))
		case probe.XID, probe.XIDIfAssigned:
			w.tenure.GotXID(row.Value())
		case probe.StartTime:
			w.values.Began(row.Value())
		case probe.LoadedAt:
			at, hash := row.Value(), []byte(nil)
			if e.facts&probe.SettingsHash != 0 {
				hash = row.Value()
			}
			s.take(w.gotLoadedAt(b, &s.class.sets, at, hash))
		case probe.Snapshot:
			w.tenure.GotSnapshot(row.Value())
		case probe.LastValue:
			s.gotLastValue(e.oid, row) // with the SequenceState
		}
	}
}

// owedIsolation returns that fact once, if openBlock has left it to be asked.
func (w *work) owedIsolation() probe.Facts {
	if !w.own.Settle(exchange.OwesIsolation) {
		return 0
	}
	return probe.Isolation
}

// asAttempt is for the tenure to say what to ask.
func (s *Session) asAttempt() tenure.Attempt {
	w := s.w
	return tenure.Attempt{
		Reader: (*statementReader)(s), Flags: w.flags, Changes: w.delta.Len(), Seen: s.r.surelySeen(), Barred: w.basis.Bar(w.asRun()) != "",
		InOpenBlock: w.HasBlock() && w.Status() != wire.Failed, SnapshotTaken: w.snapshotTaken, HeardSettings: w.own.Has(exchange.HeardSettings), FirstRun: !w.history.Recovered() && !w.judgement.Stale() && !w.avoid.Distrusted(),
	}
}
