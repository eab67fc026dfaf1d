package tenure

import (
	"slices"

	"holdfast/internal/proxy/replay"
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

// NeedsSightToCut is the same for an Execute that has a limit.
func (d *dependencies) NeedsSightToCut(stmts []effects.Statement) bool {
	return d.sight.To == 0 && slices.ContainsFunc(stmts, mayRestOnMoreIfCut)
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
