package server

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"holdfast/internal/shared/control"
)

// Judge has the rules by which the primary of an epoch settles a commit in doubt.
type Judge struct {
	Node  string
	Epoch uint64
	Evidence
}

// Evidence is what a Judge asks of its server. Fence and Barrier are as in Database.
type Evidence interface {
	Fence(ctx context.Context, b control.Backend) error
	Barrier(ctx context.Context) (control.LSN, error)
	// FirstBarrier is zero until Barrier has succeeded in this epoch. Earlier epochs end before it.
	FirstBarrier() control.LSN
	// Find is called from two goroutines at once.
	Find(ctx context.Context, s Inquiry) (bool, error)
}

// Inquiry is a token and the part of the log that holds its marker, if any does.
// Without a token it asks whether the holder kept its locks.
type Inquiry struct {
	Token    string
	Holder   control.Holder
	From, To control.LSN
	Suspects *string // which Find sets for a holder, before it says yes
}

// Settle proves three things in order: that the backend can add nothing to
// this history, that what it has added is on the quorum, and what that is.
func (j Judge) Settle(ctx context.Context, d control.Doubt) (control.Verdict, error) {
	b := d.Backend
	local := b.Node == j.Node
	switch {
	case b.Epoch > j.Epoch || d.From.Epoch > j.Epoch:
		return control.Verdict{}, control.ErrNotServing
	case d.Token != "" && (d.From.LSN == 0 || d.From.Epoch < b.Epoch):
		return control.Verdict{}, fmt.Errorf("no position of its epoch was noted before the commit: %w", control.ErrNoEvidence)
	case d.Token != "" && !local && b.Epoch == j.Epoch:
		return control.Verdict{}, fmt.Errorf("%s was not the primary of epoch %d: %w", b.Node, b.Epoch, control.ErrNoEvidence)
	}
	// Another node's backend is fenced by the epoch. One of ours may have
	// outlived its epoch, if the server was promoted again without a restart.
	if local && !d.Finished {
		if err := j.Fence(ctx, b); err != nil {
			return control.Verdict{}, fmt.Errorf("fence: %w", err)
		}
	}
	// Even without a token the barrier is needed, to show that this server is not
	// dying. What an earlier epoch left on another node was settled by the first.
	end, err := j.FirstBarrier(), error(nil)
	if local || end == 0 || b.Epoch == j.Epoch {
		end, err = j.Barrier(ctx)
	}
	if err != nil {
		return control.Verdict{}, err
	}
	if !local {
		end = j.FirstBarrier()
	}
	v := control.Verdict{Epoch: j.Epoch}
	var locks sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	locks.Go(func() { v.KeptLocks, v.Suspects = j.keptLocks(ctx, d, end) }) // beside the marker's search, so that they share a scan
	if v.Committed, err = j.committed(ctx, d, end); v.Committed || err != nil {
		cancel() // there will be no replay
	}
	locks.Wait()
	if err != nil {
		return control.Verdict{}, err
	}
	return v, nil
}

func (j Judge) committed(ctx context.Context, d control.Doubt, end control.LSN) (bool, error) {
	switch {
	case d.Token == "":
		return false, nil
	case d.From.LSN < end:
		return j.Find(ctx, Inquiry{Token: d.Token, From: d.From.LSN, To: end})
	case d.Backend.Epoch < j.Epoch:
		// A safe position can lie inside a record that was never completed, and so
		// beyond the fork. The marker came later still.
		return false, nil
	}
	return false, fmt.Errorf("the noted position is beyond this epoch's log: %w", control.ErrNoEvidence)
}

// sightScan is the most log in which it is worth looking at every commit.
const sightScan = 8 << 20

// keptLocks is false for want of a proof too, which costs only the replay.
func (j Judge) keptLocks(ctx context.Context, d control.Doubt, end control.LSN) (bool, string) {
	held := cmp.Or(d.Held, d.From)
	from := min(held.LSN, cmp.Or(d.Sight.To, held.LSN))
	switch {
	case d.XID == 0 && d.Sight.To == 0 || d.Backend.Epoch == j.Epoch || held.Epoch != d.Backend.Epoch || held.LSN == 0:
		return false, ""
	case d.Sight.To != 0 && end > d.Sight.To+sightScan:
		return false, ""
	case from >= end: // beyond the fork, as above
		return true, ""
	}
	holder, suspects := control.Holder{Database: d.Backend.Database, XID: d.XID, From: held.LSN, Savepoint: d.Savepoint, Sight: d.Sight}, ""
	if kept, _ := j.Find(ctx, Inquiry{Holder: holder, From: from, To: end, Suspects: &suspects}); !kept {
		return false, ""
	}
	return true, suspects
}
