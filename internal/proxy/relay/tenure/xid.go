package tenure

import (
	"encoding/binary"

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

// SoFar is what an attempt has done when its xid is to be asked.
type SoFar struct {
	Flags         effects.Flags // of all its statements
	Changes       int           // to the session
	HeardSettings bool          // the hash of those of its first write
}

// LacksXID reports whether the xid is neither known nor being asked.
func (t *Tenure) LacksXID() bool { return t.xid == 0 && t.xidState != xidAsked }

// MayHaveWritten reports whether the statements so far, which have these flags, may have got one.
func (t *Tenure) MayHaveWritten(flags effects.Flags) bool {
	return flags&effects.Writes != 0 && t.xidState != xidNone
}

// AskBefore returns what to ask ahead of statements that need the xid. mayPutOff says that they are one which OnlyWritesRows, of a first run.
func (t *Tenure) AskBefore(done SoFar, mayPutOff bool) probe.Facts {
	first := done.Flags&effects.Writes == 0
	if first {
		t.changesAtWrite = int32(done.Changes)
	}
	if (first || t.xidState == xidNone) && mayPutOff {
		t.xidState = xidPutOff
		return 0
	}
	return t.askXID(probe.XID, done)
}

// AskAfter returns what to ask at the end of a request that needs it. lasting is the flags of what may outlast a transaction.
func (t *Tenure) AskAfter(done SoFar, lasting effects.Flags) probe.Facts {
	if t.xidState == xidPutOff && done.Flags&(effects.ForceMarker|effects.Locks|lasting) == 0 {
		return t.askXID(probe.XIDIfAssigned, done)
	}
	return t.askXID(probe.XID, done)
}

// OnlyWritesRows reports whether a statement leaves the settings alone, raises no notice, and has done nothing if it got no xid.
func (t *Tenure) OnlyWritesRows(st Statement) bool {
	const harmless = effects.Writes | effects.PrimaryOnly | effects.ForceMarker | effects.TransactionTime | effects.Deferred
	on, _ := t.DependencyOf(st)
	return st.Kind == effects.Plain && st.Flags&^harmless == 0 && !st.RunsCode && len(st.Sets) == 0 && !st.SetsAny && on == effects.OnOwnRows && !st.Unknown
}

// askXID returns the facts of a first write.
func (t *Tenure) askXID(how probe.Facts, done SoFar) probe.Facts {
	if t.xidState != xidPutOff {
		t.changesAtWrite = int32(done.Changes)
	}
	if t.xidState = xidAsked; done.HeardSettings {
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
