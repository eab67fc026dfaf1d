package tenure

import (
	"slices"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A portal that is suspended has rows yet to give, under the snapshot of its Bind. No digest vouches for those.

// NeedsSightToBind reports whether a Bind, which the rest of the input follows, may make the first such portal.
func (d *dependencies) NeedsSightToBind(stmts []effects.Statement, named bool, rest []byte) bool {
	if d.sight.To != 0 || len(stmts) != 1 || !stmts[0].ReadsRows && stmts[0].IfCut == nil {
		return false
	}
	for msg := range wire.Messages(rest) {
		if body := wire.Body(msg); msg[0] == wire.Execute {
			if body.String(); !named && (body.Int32() == 0 || stmts[0].Flags&effects.Writes != 0 && stmts[0].IfCut == nil) {
				return false
			}
		}
		if msg[0] != wire.Describe {
			break
		}
	}
	return true
}

// MayCut follows an Execute that has a limit. Any statement that is sent now sees every commit up to seen.
func (d *dependencies) MayCut(stmts []effects.Statement, seen control.LSN) {
	if d.sight.To == 0 && slices.ContainsFunc(stmts, mayRestOnMoreIfCut) {
		d.sight.To = seen
	}
}

// Cut tells on what more a statement rests once its portal is suspended, and reports whether that has rows of some table yet to give.
// A write has then run to its end, and its client may never have the count.
func Cut(c Statement, restOn func(effects.Dependency, []effects.TableChanges)) bool {
	st := c.Runs()
	if c.Body == nil && st.Kind == effects.Execute { // of a statement that is gone by now
		restOn(effects.OnChance, nil)
	}
	if st.IfCut != nil && c.Unknown {
		restOn(st.IfCut.Dependency, nil)
	} else if st.IfCut != nil {
		restOn(st.IfCut.Dependency, st.IfCut.RestsOn)
	}
	return st.ReadsRows
}

func mayRestOnMoreIfCut(st effects.Statement) bool {
	return st.IfCut != nil || st.Kind == effects.Execute
}

// Suspended notes that a portal has more rows of some table to give.
func (d *dependencies) Suspended(name string, epoch uint64) {
	if d.suspended == nil {
		d.suspended = map[string]bool{}
	}
	d.suspended[name], d.suspendedIn = true, epoch
}

// HasSuspended reports whether any has.
func (d *dependencies) HasSuspended() bool { return len(d.suspended) > 0 }

// PortalOver follows the end of a portal, or of whatever has replaced the unnamed one.
func (d *dependencies) PortalOver(name string) {
	if d.suspended[name] {
		delete(d.suspended, name)
		d.lastRowsOwed = true
	}
}

// RequestAnswered notes that the client has the last rows of those that have ended.
func (d *dependencies) RequestAnswered() { d.lastRowsOwed = false }

// WeighPortals comes when the attempt is thrown away. A client that may ask for more rows relies on the snapshot as on a lock.
// told says that it has had some reply, and ending that it awaits only the transaction's end.
func (d *dependencies) WeighPortals(b *replay.Basis, told, ending bool) {
	if len(d.suspended) == 0 && !d.lastRowsOwed || !told || ending && !d.lastRowsOwed {
		return
	}
	if b.Suspended(d.suspendedIn) {
		d.tables.Add(nil)
		d.MissedSight()
	}
}
