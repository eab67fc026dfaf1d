package relay

import (
	"encoding/binary"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// What a failover would need to know of an open transaction is asked in one statement, however much that is.
// The xid is read after a first write that can only change or lock rows. If it has found none, the transaction
// has no xid, and is still a read: it needs no marker and no wait for the standbys. See journal/own-statements.md.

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

// xidState is how far an attempt that does not know its xid has come in asking for it.
type xidState uint8

const (
	xidUnasked xidState = iota
	xidPutOff           // until the end of the request, whose one write so far allows that
	xidAsked            // in the present request
	xidNone             // the answer, and no write has been sent since
)

// askFacts sends the statement, if there is anything to ask.
func (s *Session) askFacts(f probe.Facts, sequence uint32) {
	if s.class.db.analyzer.Builtin() {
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
			w.gotXID(row.Value())
		case probe.StartTime:
			w.values.Began(row.Value())
		case probe.LoadedAt:
			if at := row.Value(); e.facts&probe.SettingsHash != 0 {
				s.gotLoadedAt(at, row.Value())
			} else {
				s.gotLoadedAt(at, nil)
			}
		case probe.Snapshot:
			w.gotSnapshot(row.Value())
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
		first := w.flags&effects.Writes == 0
		if first {
			w.changesAtWrite = int32(w.delta.Len())
		}
		if (first || w.xidState == xidNone) && !w.recovered && len(next) == 1 && s.onlyWritesRows(&next[0]) {
			w.xidState = xidPutOff
		} else {
			f = w.askXID(probe.XID)
		}
	}
	return f | s.snapshotFor(next)
}

// factsAfter returns what must be asked at the end of a request, apart from sequences.
func (s *Session) factsAfter() probe.Facts {
	switch w := s.w; {
	case !s.needsXID(nil):
		return 0
	case w.xidState == xidPutOff && w.flags&(effects.ForceMarker|effects.Locks|lasting) == 0:
		return w.askXID(probe.XIDIfAssigned)
	default:
		return w.askXID(probe.XID)
	}
}

// needsXID reports whether a write has been sent or is next, and a query would not take the snapshot too soon.
func (s *Session) needsXID(next []effects.Statement) bool {
	w := s.w
	if w.xid != 0 || w.xidState == xidAsked {
		return false
	}
	writes := w.flags&effects.Writes != 0 && w.xidState != xidNone
	for i := range next {
		writes = writes || s.flagsOf(&next[i])&effects.Writes != 0 || holdsRows(&next[i]) // which relies on its tables' locks
	}
	return writes && w.basis.Bar(w.asRun()) == "" && (w.snapshotTaken || len(next) > 0 && effects.TakesSnapshot(&next[0]))
}

// onlyWritesRows reports whether a statement leaves the settings alone, raises no notice, and has done nothing if it got no xid.
func (s *Session) onlyWritesRows(st *effects.Statement) bool {
	const harmless = effects.Writes | effects.PrimaryOnly | effects.ForceMarker | effects.TransactionTime | effects.Deferred
	on, _ := s.dependencyOf(st)
	return st.Kind == effects.Plain && st.Flags&^harmless == 0 && !st.RunsCode && len(st.Sets) == 0 && !st.SetsAny && on == effects.OnOwnRows &&
		!s.w.stale && !s.w.distrust && !s.unseen(st)
}

// askXID returns the facts of a first write.
func (w *work) askXID(how probe.Facts) probe.Facts {
	if w.xidState != xidPutOff {
		w.changesAtWrite = int32(w.delta.Len())
	}
	if w.xidState = xidAsked; w.own.has(heardSettings) {
		return how
	}
	return how | probe.StartTime | probe.SettingsHash
}

func (w *work) gotXID(xid []byte) {
	if len(xid) == 8 {
		w.xid = binary.BigEndian.Uint64(xid)
	} else {
		w.xidState, w.showsLocks = xidNone, w.showsLocks && w.weakest != effects.OnOwnRows
	}
}

// awaitsXID reports whether the replies that are coming would show locks before their xid is known.
func (t *tenure) awaitsXID() bool {
	return t.xid == 0 && (t.xidState == xidPutOff || t.xidState == xidAsked)
}

// mayHaveXID follows a write that is being bound or executed.
func (t *tenure) mayHaveXID() {
	if t.xidState == xidNone {
		t.xidState = xidUnasked
	}
}
