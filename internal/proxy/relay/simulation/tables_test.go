package simulation

import (
	"testing"

	"holdfast/internal/shared/control"
	agent "holdfast/internal/shared/control/server"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit/seeded"
)

// table is the one that a write changes.
func (s shape) table() string {
	if s == insertAside {
		return "u"
	}
	return "t"
}

// excuse is the agent's second scan. It starts anywhere near the first, so some transactions have begun to write before it.
func (w *world) excuse(locks *control.LockWatch, q agent.Inquiry) {
	from := min(q.From+q.To%8-min(4, q.From), q.To)
	touches := control.Touches{Tables: map[control.Table]control.Storage{}, Changes: map[control.Touch]effects.RowChanges{}}
	for _, rec := range w.log[:from] {
		touches.Since = max(touches.Since, uint32(rec.xid)+1)
	}
	for _, rec := range w.log[from:q.To] {
		touches.Changes[control.Touch{XID: uint32(rec.xid), File: rec.table}] = effects.NewKey
	}
	for range locks.Suspects() {
		a, _ := effects.NewAnalyzer(w.snapshot(0))
		for _, name := range []string{"t", "u"} {
			oid := a.Analyze([]byte("insert into t table "+name), effects.Lexing{}).Statements[0].RestsOn[0].OID
			touches.Tables[control.Table{Database: q.Holder.Database, OID: oid}] = control.Storage{Files: []string{name}}
		}
		if locks.Excuse(touches); locks.Kept()[0] {
			w.seen["an unseen commit was excused"]++
		} else {
			w.seen["an unseen commit was not excused"]++
		}
	}
}

func TestAWriteOutlivesOnlyTheCommitsToOtherTables(t *testing.T) {
	wanted := []string{"an unseen commit was excused", "an unseen commit was not excused", "rescued"}
	seeded.Each(t, max(96, *seeded.Schedules), wanted, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		return stage(newWorld(t, seed, seen), seed, func(w *world, a, b *client, step int) {
			other := []shape{insertRow, insertAside}[step%2]
			if step/2%2 == 0 {
				b.do(begin, other, insertRow, insertRow, insertRow)
				w.logBarrier()
				w.pass(40)
				a.do(begin, deriveAside)
				b.do(commit)
			} else {
				a.do(begin, deriveAside)
				b.do(other)
			}
			w.outage(0)
			a.do(commit)
		})
	})
}
