package tenure

import (
	"encoding/binary"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// The xid is read after a first write that can only change or lock rows. If it has found none, the transaction
// has no xid, and is still a read: it needs no marker and no wait for the standbys. See journal/own-statements.md.

// xidState is how far an attempt that does not know its xid has come in asking for it.
type xidState uint8

const (
	xidUnasked xidState = iota
	xidPutOff           // until the end of the request, whose one write so far allows that
	xidAsked            // in the present request
	xidNone             // the answer, and no write has been sent since
)

// Attempt is how one stands when there may be something to ask.
type Attempt struct {
	Reader
	Flags   effects.Flags // of all its statements
	Changes int           // to the session
	Seen    control.LSN   // any statement that is sent now sees every commit up to there

	Barred        bool // it could not be replayed anyway
	InOpenBlock   bool // which has not failed
	SnapshotTaken bool // so that a query of the proxy's changes nothing
	HeardSettings bool // the hash of those of its first write
	FirstRun      bool // by analyses that are trusted
}

// AskBefore returns what must be asked ahead of statements that are about to run in a block.
func (t *Tenure) AskBefore(next []effects.Statement, a Attempt) (f probe.Facts) {
	if t.needsXID(next, &a) {
		first := a.Flags&effects.Writes == 0
		if first {
			t.changesAtWrite = int32(a.Changes)
		}
		if (first || t.xidState == xidNone) && a.FirstRun && len(next) == 1 && t.onlyWritesRows(a.InContext(&next[0])) {
			t.xidState = xidPutOff
		} else {
			f = t.askXID(probe.XID, &a)
		}
	} else if t.needsTime(next, &a) {
		f, t.askedTime = probe.StartTime, true
	}
	// A snapshot is asked ahead of the first write that rests on other rows. Without it, the commits of the last few milliseconds would count as unseen.
	for i := 0; i < len(next) && t.sight.To == 0; i++ {
		if on, _ := t.DependencyOf(a.InContext(&next[i])); on == effects.OnOtherRows {
			return f | t.TakeSight(&next[0], a)
		}
	}
	return f
}

// AskAfter returns what must be asked at the end of a request, apart from sequences. lasting is the flags of what may outlast a transaction.
func (t *Tenure) AskAfter(a Attempt, lasting effects.Flags) probe.Facts {
	switch {
	case !t.needsXID(nil, &a):
		return 0
	case t.xidState == xidPutOff && a.Flags&(effects.ForceMarker|effects.Locks|lasting) == 0:
		return t.askXID(probe.XIDIfAssigned, &a)
	default:
		return t.askXID(probe.XID, &a)
	}
}

// TakeSight notes which commits the next statement sees, and returns what to ask for that, if a query for the sake of a replay may come first.
func (t *Tenure) TakeSight(next *effects.Statement, a Attempt) probe.Facts {
	if t.sight.To = a.Seen; a.InOpenBlock && !a.Barred && (a.SnapshotTaken || next.ReadsRows || effects.TakesSnapshot(next)) {
		return probe.Snapshot
	}
	return 0
}

// needsXID reports whether a write has been sent or is next, and a query would not take the snapshot too soon.
func (t *Tenure) needsXID(next []effects.Statement, a *Attempt) bool {
	if t.xid != 0 || t.xidState == xidAsked {
		return false
	}
	writes := a.Flags&effects.Writes != 0 && t.xidState != xidNone
	for i := range next {
		writes = writes || a.InContext(&next[i]).AllFlags&effects.Writes != 0 || holdsRows(&next[i]) // which relies on its tables' locks
	}
	return writes && !a.Barred && (a.SnapshotTaken || len(next) > 0 && effects.TakesSnapshot(&next[0]))
}

// needsTime reports whether a block may be shown its time ahead of its first write, with which that is asked otherwise.
func (t *Tenure) needsTime(next []effects.Statement, a *Attempt) bool {
	return !t.askedTime && a.Flags&effects.Writes == 0 && effects.AnyOf(next, effects.TransactionTime) && a.InOpenBlock && !a.Barred &&
		(a.SnapshotTaken || effects.TakesSnapshot(&next[0]))
}

// onlyWritesRows reports whether a statement leaves the settings alone, raises no notice, and has done nothing if it got no xid.
func (t *Tenure) onlyWritesRows(st Statement) bool {
	const harmless = effects.Writes | effects.PrimaryOnly | effects.ForceMarker | effects.TransactionTime | effects.Deferred
	on, _ := t.DependencyOf(st)
	return st.Kind == effects.Plain && st.Flags&^harmless == 0 && !st.RunsCode && len(st.Sets) == 0 && !st.SetsAny && on == effects.OnOwnRows && !st.Unknown
}

// askXID returns the facts of a first write.
func (t *Tenure) askXID(how probe.Facts, a *Attempt) probe.Facts {
	if t.xidState != xidPutOff {
		t.changesAtWrite = int32(a.Changes)
	}
	if t.xidState = xidAsked; a.HeardSettings {
		return how
	}
	return how | probe.StartTime | probe.SettingsHash
}

// PutsOffXID reports whether the question waits for the end of the request.
func (t *Tenure) PutsOffXID() bool { return t.xidState == xidPutOff }

// GotXID takes the answer.
func (t *Tenure) GotXID(xid []byte) {
	if len(xid) == 8 {
		t.xid = binary.BigEndian.Uint64(xid)
	} else {
		t.xidState, t.showsLocks = xidNone, t.showsLocks && t.weakest != effects.OnOwnRows
	}
}

// AwaitsXID reports whether the replies that are coming would show locks before their xid is known.
func (t *Tenure) AwaitsXID() bool {
	return t.xid == 0 && (t.xidState == xidPutOff || t.xidState == xidAsked)
}

// MayHaveXID follows a write that is being bound or executed.
func (t *Tenure) MayHaveXID() {
	if t.xidState == xidNone {
		t.xidState = xidUnasked
	}
}

// statements has the statement for each set.
var statements = func() (all [probe.AllFacts + 1]*session.Statement) {
	for i := range all {
		if f := probe.Facts(i); f&probe.LastValue != 0 {
			all[i] = session.Own(f.Query(), exchange.OIDOID)
		} else {
			all[i] = session.Own(f.Query())
		}
	}
	return all
}()

// Asking returns the one statement that asks all of some facts.
func Asking(f probe.Facts) *session.Statement { return statements[f] }
