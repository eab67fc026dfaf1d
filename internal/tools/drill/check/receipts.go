package check

import (
	"slices"

	"holdfast/internal/tools/drill/history"
)

func byOp(receipts []history.Receipt) map[int64][]history.Receipt {
	of := map[int64][]history.Receipt{}
	for _, r := range receipts {
		of[r.Op] = append(of[r.Op], r)
	}
	return of
}

// checkReceipts requires that a committed transaction stored the generated values that it was shown, and that those which
// it was not shown agree with them. Ids that were drawn under the ledger's lock must be in the order of its holders.
func (c *checker) checkReceipts(left []footprint) {
	shown, stored := byOp(c.Receipts), byOp(c.After.Receipts)
	for i := range c.Ops {
		op := &c.Ops[i]
		saw, has := shown[op.ID], stored[op.ID]
		switch {
		case op.Hazard != history.Values || left[i].loads == 0 && len(has) == 0:
		case len(has) < 2 || has[0].Line != 0 || !slices.Equal(has[1:], saw):
			c.blame(P4, op, "it was shown the receipts %v, but committed %v", saw, has)
		case has[0].ID != saw[len(saw)-1].ID || has[0].At != saw[0].At:
			c.blame(P4, op, "it was shown the receipts %v, but its total has the id %d and the time %d", saw, has[0].ID, has[0].At)
		}
	}
	var last history.Receipt
	for _, op := range c.lockHolders(left) {
		if saw := shown[op.ID]; len(saw) > 0 {
			if saw[0].ID < last.ID {
				c.blame(P4, op, "it had the ledger's lock after operation %d, but its id %d is below that one's %d", last.Op, saw[0].ID, last.ID)
			}
			last = saw[0]
		}
	}
}
