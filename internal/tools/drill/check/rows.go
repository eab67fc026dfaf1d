package check

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"holdfast/internal/tools/drill/history"
)

// footprint is what one operation left in the tables that only grow.
type footprint struct {
	loads, pings int32
	table        int32
	loadID       int64
}

// checkRows compares the inserted rows with what their clients were told, and
// so decides the fate of every write but a Move.
func (c *checker) checkRows() {
	left := make([]footprint, len(c.Ops))
	for _, row := range c.After.Loads {
		if i, ok := c.author(row.Op); ok {
			left[i].loads++
			left[i].table, left[i].loadID = row.Table, row.ID
		}
	}
	for _, row := range c.After.Pings {
		if i, ok := c.author(row.Op); ok {
			left[i].pings++
			if row.Tenant != row.Expected {
				c.blame(P5, &c.Ops[i], "its INSERT ran with the setting %q, not %q", row.Tenant, row.Expected)
			}
		}
	}
	for i := range c.Ops {
		if op := &c.Ops[i]; op.Kind.Loads() || op.Kind.Pings() {
			c.fates[i] = c.checkFootprint(op, left[i])
		}
	}
	byTable := map[int32][]int{}
	for i := range c.Ops {
		if left[i].loads == 1 {
			byTable[left[i].table] = append(byTable[left[i].table], i)
		}
	}
	for _, table := range slices.Sorted(maps.Keys(byTable)) {
		c.checkReplays(left, byTable[table])
	}
	c.checkLocks(left)
	c.checkReceipts(left)
}

func (c *checker) author(id int64) (int, bool) {
	i, ok := c.index[id]
	if !ok || !c.Ops[i].Kind.Writes() {
		c.violate(P3, "the database holds a row of write %d, which no client sent", id)
		return 0, false
	}
	return i, true
}

func (c *checker) checkFootprint(op *history.Op, left footprint) fate {
	if left.loads+left.pings == 0 {
		if c.promised(op) {
			c.blame(P1, op, "its rows are gone")
		}
		return absent
	}
	switch {
	case left.loads > 1 || left.pings > 1:
		c.blame(P3, op, "it left %d loads and %d pings", left.loads, left.pings)
	case op.Outcome == history.Refused:
		c.blame(P2, op, "it took effect, though its client was left sure that it had not")
	case op.Kind.Loads() != (left.loads == 1) || op.Kind.Pings() != (left.pings == 1):
		c.blame(P1, op, "only part of it is there: %d loads and %d pings", left.loads, left.pings)
	case op.LoadID != 0 && op.LoadID != left.loadID:
		c.blame(P4, op, "it was shown load id %d, but committed id %d", op.LoadID, left.loadID)
	}
	return committed
}

// checkReplays finds the transactions that ran a second time, with no help from
// the proxy. A table's load ids come from one sequence, in the order of execution. So if a
// transaction has a higher id than one that was sent only after its own INSERT
// had been answered, then the INSERT that it committed is not the one answered.
func (c *checker) checkReplays(left []footprint, bySent []int) {
	slices.SortFunc(bySent, func(a, b int) int { return cmp.Compare(c.Ops[a].Sent, c.Ops[b].Sent) })
	lowestFrom := make([]int64, len(bySent)+1)
	lowestFrom[len(bySent)] = math.MaxInt64
	for at, i := range slices.Backward(bySent) {
		lowestFrom[at] = min(lowestFrom[at+1], left[i].loadID)
	}
	for _, i := range bySent {
		op := &c.Ops[i]
		later, _ := slices.BinarySearchFunc(bySent, op, func(other int, op *history.Op) int {
			return cmp.Compare(c.Ops[other].Sent, op.First+1)
		})
		if op.First == 0 || lowestFrom[later] > left[i].loadID {
			continue
		}
		c.Replayed++
		if op.Kind == history.Survey || op.Snapshot {
			c.blame(P4, op, "it is repeatable read, and was replayed: its load id is %d, and a later transaction's is %d", left[i].loadID, lowestFrom[later])
		}
	}
}
