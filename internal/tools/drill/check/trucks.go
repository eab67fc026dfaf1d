package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"holdfast/internal/tools/drill/history"
)

// lineage is the surviving history of one truck: which write made each version.
//
// The final row names the last two writes, and each write's reply names the one
// before it, so the lineage can be traced backwards from the end. It has holes
// only where a write's outcome was unknown.
type lineage struct {
	*checker
	truck       int32
	first, last history.Version
	maker       map[int64]int64 // version number to write
	made        map[int64]int64 // write to version number
}

func (c *checker) checkTrucks() {
	byTruck := map[int32][]int{}
	for truck := range c.After.Trucks {
		byTruck[truck] = nil
	}
	for truck := range c.Before {
		byTruck[truck] = nil
	}
	for i := range c.Ops {
		if op := &c.Ops[i]; op.Read || op.Kind.Advances() {
			byTruck[op.Truck] = append(byTruck[op.Truck], i)
		}
	}
	l := &lineage{checker: c}
	for _, truck := range slices.Sorted(maps.Keys(byTruck)) {
		l.truck, l.first, l.last = truck, c.Before[truck].Version, c.After.Trucks[truck].Version
		l.maker, l.made = map[int64]int64{}, map[int64]int64{}
		ops := byTruck[truck]
		l.trace(ops)
		for _, i := range ops {
			op := &c.Ops[i]
			if op.Read {
				l.checkShown(op, op.Saw)
				c.checkDrawn(op)
			}
			if op.Advanced && !l.tookEffect(i) {
				l.checkShown(op, op.Replaced)
			}
		}
		l.checkUnnumbered(ops)
		c.checkFreshness(ops)
		l.checkProgress(ops)
	}
}

// tookEffect reports whether the write must be in the lineage.
func (l *lineage) tookEffect(i int) bool {
	return l.fates[i] == committed || l.fates[i] == undecided && l.Ops[i].Outcome == history.Acknowledged
}

// trace builds the lineage, and reports the writes that do not fit it.
func (l *lineage) trace(ops []int) {
	if l.last.Moves < l.first.Moves {
		l.violate(P1, "truck %d had made %d moves before the run, and %d after it", l.truck, l.first.Moves, l.last.Moves)
		return
	}
	l.place(l.last)
	if l.last.Moves > l.first.Moves {
		l.place(history.Version{Moves: l.last.Moves - 1, Op: l.After.Trucks[l.truck].PrevOp})
	}
	var writes []*history.Op
	possible := l.first.Moves
	for _, i := range ops {
		op := &l.Ops[i]
		if op.Advanced && l.tookEffect(i) {
			writes = append(writes, op)
		}
		if op.Kind.Advances() && (op.Outcome != history.Refused || l.fates[i] == committed) {
			possible++
		}
	}
	slices.SortFunc(writes, func(a, b *history.Op) int { return cmp.Compare(b.Replaced.Moves, a.Replaced.Moves) })
	found := l.Verdicts[P2-P1].Violations + l.Verdicts[P3-P1].Violations
	var misfits []*history.Op
	for _, op := range writes {
		own := history.Version{Moves: op.Replaced.Moves + 1, Op: op.ID}
		// Its one load shows that a transaction ran once, if not as the move that it was shown.
		if made, placed := l.made[op.ID]; !l.fits(own) || placed && made != own.Moves && op.Kind.Loads() {
			misfits = append(misfits, op)
			continue
		}
		l.place(own)
		l.place(op.Replaced)
	}
	for _, op := range misfits {
		if _, elsewhere := l.made[op.ID]; elsewhere || op.Kind.Loads() {
			l.blame(P4, op, "it was shown that it made move %d, but that is not the move it committed", op.Replaced.Moves+1)
		} else {
			l.blame(P1, op, "its move %d is gone; the truck ended at move %d", op.Replaced.Moves+1, l.last.Moves)
		}
	}
	if explained := l.Verdicts[P2-P1].Violations+l.Verdicts[P3-P1].Violations > found; l.last.Moves > possible && !explained {
		l.violate(P3, "truck %d ended at move %d, but the writes that may have committed reach only move %d: one ran twice, or one that was refused ran", l.truck, l.last.Moves, possible)
	}
}

func (l *lineage) fits(v history.Version) bool {
	maker, known := l.maker[v.Moves]
	return v.Moves <= l.last.Moves && (!known || maker == v.Op)
}

// place adds a version that is known to have survived.
func (l *lineage) place(v history.Version) {
	if _, known := l.maker[v.Moves]; known {
		return
	}
	l.maker[v.Moves] = v.Op
	if v.Moves <= l.first.Moves {
		if v != l.first {
			l.violate(P1, "truck %d began the run at move %d by write %d, but its history goes back to move %d by write %d",
				l.truck, l.first.Moves, l.first.Op, v.Moves, v.Op)
		}
		return
	}
	i, ok := l.author(v.Op)
	if !ok {
		return
	}
	op := &l.Ops[i]
	switch other, twice := l.made[v.Op]; {
	case twice:
		l.blame(P3, op, "it made both move %d and move %d", v.Moves, other)
	case l.fates[i] == absent:
		l.blame(P1, op, "only part of it is there: its move, without its rows")
	case op.Outcome == history.Refused && l.fates[i] == undecided:
		l.blame(P2, op, "it made move %d, though its client was left sure that it had not", v.Moves)
	}
	l.made[v.Op] = v.Moves
}

// checkUnnumbered requires a place in the lineage for each write that was said
// to have committed without a reply that gave its version.
func (l *lineage) checkUnnumbered(ops []int) {
	holes := l.last.Moves - l.first.Moves - int64(len(l.made))
	for _, i := range ops {
		op := &l.Ops[i]
		if _, placed := l.made[op.ID]; op.Kind == history.Move && !op.Advanced && !placed && l.promised(op) {
			if holes--; holes < 0 {
				l.blame(P1, op, "its move is gone")
			}
		}
	}
}

// checkShown reports a version that a client saw and that did not survive.
func (l *lineage) checkShown(op *history.Op, v history.Version) {
	if v.Moves < l.first.Moves {
		l.blame(P6, op, "it saw move %d, though move %d was made before the run", v.Moves, l.first.Moves)
		return
	}
	_, known := l.maker[v.Moves]
	survived := l.fits(v)
	if survived && !known && v != l.first {
		// Only a write whose outcome nobody knows can fill a hole, and only one.
		i, sent := l.index[v.Op]
		_, placed := l.made[v.Op]
		if survived = sent && !placed && l.Ops[i].Outcome == history.Unknown && l.fates[i] != absent; survived {
			l.place(v)
		}
	}
	if !survived {
		l.blame(P7, op, "it was shown move %d by write %d, which did not survive", v.Moves, v.Op)
	}
}

// checkDrawn reports a read that saw another run of a write than the one acknowledged.
func (c *checker) checkDrawn(read *history.Op) {
	i, sent := c.index[read.Saw.Op]
	if !sent || read.Drawn == 0 {
		return
	}
	if write := &c.Ops[i]; write.Outcome == history.Acknowledged && write.Drawn != 0 && write.Drawn != read.Drawn {
		c.blame(P7, read, "it was shown a run of write %d that did not survive", write.ID)
	}
}

// checkFreshness requires each read of one truck to see every write that was
// acknowledged, to any session, before the read was sent.
func (c *checker) checkFreshness(ops []int) {
	var newest []*history.Op // the acknowledged writes; then, the newest up to each
	for _, i := range ops {
		if op := &c.Ops[i]; op.Advanced && op.Outcome == history.Acknowledged {
			newest = append(newest, op)
		}
	}
	slices.SortFunc(newest, func(a, b *history.Op) int { return cmp.Compare(a.Done, b.Done) })
	for at := 1; at < len(newest); at++ {
		if newest[at].Replaced.Moves < newest[at-1].Replaced.Moves {
			newest[at] = newest[at-1]
		}
	}
	for _, i := range ops {
		op := &c.Ops[i]
		if !op.Read {
			continue
		}
		before := sort.Search(len(newest), func(at int) bool { return newest[at].Done >= op.Sent })
		if before == 0 {
			continue
		}
		if write := newest[before-1]; op.Saw.Moves <= write.Replaced.Moves {
			c.blame(P6, op, "it saw move %d, though move %d had been acknowledged %v before it was sent",
				op.Saw.Moves, write.Replaced.Moves+1, op.Sent-write.Done)
		}
	}
}
