package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const (
	// drainWindow is how long new transactions are held back at a time, waiting
	// for the running ones. If one outlasts it, traffic flows for drainRest.
	drainWindow     = 150 * time.Millisecond
	longDrainWindow = 4 * time.Second // well within what a statement may wait
	drainRest       = 500 * time.Millisecond
	// An application may finish a block only after a statement on another connection. So the long attempt begins in
	// pulses. Between them proxies let single statements through, and still hold new blocks.
	pulsedDrainWindow         = longDrainWindow / 2
	drainPulse, betweenPulses = 60 * time.Millisecond, 30 * time.Millisecond
	// farTrips is how often the link is crossed while the far proxies hear of a drain, finish a short block, and say so.
	farTrips = 8
	// farStart is how many of those the other proxies may go on serving for.
	farStart = 5
	// nearEnough is the replay backlog with which a successor may begin.
	nearEnough = 4 << 20
	// successorPatience is how long a switchover to any standby holds out for the named successor.
	successorPatience = drainWindow / 2
	// openPatience is how long a switchover waits to hear how it has ended.
	openPatience = 30 * time.Second
)

// switchoverReason is how the record lists one.
const switchoverReason = "switchover"

// ErrNotPrimary is Switchover's answer on any other node.
var ErrNotPrimary = errors.New("this agent's server is not the primary")

var errBusy = errors.New("another switchover is under way, or the agent is restarting or stopping")

var errUndrained = errors.New("running transactions did not finish")

var errNoCommit = errors.New("commits do not reach the standbys")

var errFailedMeanwhile = errors.New("the primary has failed or been replaced meanwhile, which empties unlogged tables; see 'holdfast status'")

// primaryTerm is one run of a server in one epoch. Unlogged tables last no longer, unless they are handed over.
type primaryTerm struct {
	epoch    uint64
	instance string
}

func (a *Agent) presentTerm() primaryTerm {
	return primaryTerm{a.published.snapshot().Record.Epoch, a.engine.Instance()}
}

func (a *Agent) hasFailedSince(term primaryTerm) bool {
	return a.presentTerm() != term && a.handedOver.Load() != term.epoch
}

// Switchover lets running transactions finish, ends this node's epoch and
// returns once the next has opened. If they have not finished within the
// timeout, or no standby is fit to take over, nothing changes. Nor does it
// if unlogged tables cannot be taken along, unless they may be emptied.
func (a *Agent) Switchover(ctx context.Context, to string, timeout time.Duration, emptyUnlogged bool) (cluster.Failover, error) {
	if !a.turn.try() {
		return cluster.Failover{}, errBusy
	}
	defer a.turn.release()
	return a.switchOver(ctx, a.turn.wanted(), to, timeout, a.keeping(emptyUnlogged), func() {})
}

func (a *Agent) keeping(emptyUnlogged bool) keeps {
	keep := keeps{slots: true}
	if !emptyUnlogged {
		keep.unlogged = a.newCargo(false)
	}
	return keep
}

// keeps is what a switchover must not lose.
type keeps struct {
	slots    bool
	unlogged *unloggedCargo
}

// switchOver is for whoever has the turn. It calls whenQuiet while it holds the traffic back. Once wanted has ended, it begins nothing more.
func (a *Agent) switchOver(ctx, wanted context.Context, to string, timeout time.Duration, keep keeps, whenQuiet func()) (cluster.Failover, error) {
	epoch := a.published.snapshot().Record.Epoch
	if err := a.checkSuccessor(ctx, epoch, to); err != nil {
		return cluster.Failover{}, err
	}
	// Without etcd, nobody could claim the next epoch. It may be choosing a leader just now.
	_, err := a.store.Read(ctx)
	if err != nil {
		_, err = a.store.Read(ctx)
	}
	if err != nil {
		return cluster.Failover{}, fmt.Errorf("nothing was changed: %w", err)
	}
	preparing, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(wanted, cancel)()
	term := a.presentTerm()
	unchanged := func(reason error) (cluster.Failover, error) {
		if a.hasFailedSince(term) {
			return cluster.Failover{}, errFailedMeanwhile
		}
		if errors.Is(preparing.Err(), context.Canceled) { // or else the caller has gone
			reason = errStopping
		}
		return cluster.Failover{}, fmt.Errorf("nothing was changed, because %w", reason)
	}
	if to, err = keep.unlogged.prepare(preparing, to, timeout/3); err == nil && keep.slots {
		to, err = a.awaitSlotCopies(preparing, to)
	}
	if err != nil {
		return unchanged(err)
	}
	defer a.published.drain(0)
	a.log.Info("beginning a switchover")
	for attempt := 0; ; attempt++ {
		if err := a.checkSuccessor(ctx, epoch, to); err != nil && a.hasFailedSince(term) {
			return unchanged(err)
		} else if err != nil {
			return cluster.Failover{}, err
		}
		successor, err := a.quiesce(preparing, epoch, to, windowOf(attempt))
		if err == nil && keep.slots { // one may have been made since
			brief, cancel := context.WithTimeout(preparing, lateSlotPatience)
			_, err = a.awaitSlotCopies(brief, successor)
			cancel()
		}
		ships := false
		if err == nil {
			ships, err = keep.unlogged.load(ctx, successor)
		}
		if errors.Is(err, errNoCommit) || errors.Is(err, errNoHeir) {
			return unchanged(err)
		}
		if err == nil {
			if whenQuiet(); ships && a.couldElect(ctx, epoch) {
				return keep.unlogged.handTo(ctx, epoch, successor)
			} else if !ships && a.resign(epoch, successor) {
				a.handedOver.Store(epoch)
				return a.awaitEpochAfter(ctx, epoch)
			}
			err = errors.New("too few standbys, or too little of etcd, answered to elect another primary")
		}
		if attempt > longAttempt && errors.Is(err, errUndrained) && a.control.HasOnlyBriefWork() {
			attempt = longAttempt - 1 // whatever outlasted that one has ended
		}
		a.published.drain(0)
		if wait.Sleep(preparing, drainRest) != nil {
			return unchanged(fmt.Errorf("within %s %w", timeout, err))
		}
	}
}

// resign reports whether the epoch has ended. The standbys may have changed while the traffic was drained.
func (a *Agent) resign(epoch uint64, successor string) bool {
	asked := make(chan struct{})
	a.post(func(n *cluster.Node, now time.Time) cluster.Output {
		if s := n.Snapshot(); !s.CanHandOver || s.Record.Epoch != epoch {
			return n.Tick(now)
		}
		return n.Resign(now, switchoverReason, successor)
	})
	a.post(func(n *cluster.Node, now time.Time) cluster.Output { // by now the snapshot shows it
		close(asked)
		return n.Tick(now)
	})
	select {
	case <-asked:
	case <-a.done:
	}
	for a.published.snapshot().Resigning {
		time.Sleep(time.Millisecond)
	}
	s := a.published.snapshot()
	return !s.Serving || s.Record.Epoch != epoch
}

// couldElect is the last look before a shutdown, which cannot be taken back. The standbys and etcd must answer anew, as for resign.
func (a *Agent) couldElect(ctx context.Context, epoch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, a.rules.Patience())
	defer cancel()
	if _, err := a.store.Read(ctx); err != nil {
		return false
	}
	s := a.published.snapshot()
	asked, obstacles := a.offer(ctx, shelfOffer{}, "")
	return s.Serving && s.Record.Epoch == epoch && s.CanHandOver && !s.Record.NeedsVoteOf(a.cfg.Name, func(m cluster.Member) bool {
		i := slices.Index(asked, m.Name)
		return i < 0 || obstacles[i] != nil
	})
}

const longAttempt = 2

// windowOf is how long a switchover's attempt may hold traffic. Only one is long: a transaction that
// outlasts that is a report or a backup, and holding everybody again and again would not end it.
func windowOf(attempt int) time.Duration {
	switch attempt {
	case 0:
		return drainWindow
	case longAttempt:
		return longDrainWindow
	}
	return 2 * drainWindow
}

// checkSuccessor gives standbys that are a few heartbeats late the time to be heard.
func (a *Agent) checkSuccessor(ctx context.Context, epoch uint64, to string) error {
	ctx, cancel := context.WithTimeout(ctx, a.rules.Patience())
	defer cancel()
	for {
		s := a.published.snapshot()
		member, isMember := s.Record.Member(to)
		var unfit error
		switch {
		case !s.Serving || s.Record.Epoch != epoch:
			return ErrNotPrimary
		case to == a.cfg.Name:
			return fmt.Errorf("%s is the primary already", to)
		case to != "" && !isMember:
			return fmt.Errorf("the cluster has no member %q", to)
		case s.Record.Far(to) && !s.Record.MovesTo(to):
			return fmt.Errorf("%s is in region %s, which is not the home; --region moves that", to, member.Region)
		case member.NonVoter && !s.Record.Votes(to):
			return fmt.Errorf("%s has voter = false, so it cannot be the primary", to)
		case len(s.Record.Members) == 1:
			return errors.New("the cluster has no standby")
		case to != "" && s.Reports[to].Delayed:
			unfit = fmt.Errorf("the replay of %s is delayed or paused", to)
		case to != "" && s.Reports[to].Jammed:
			unfit = fmt.Errorf("a disk with the tables of %s has stalled", to)
		case to != "" && (!slices.Contains(s.Admitted, to) || !s.Record.Votes(to)) && !slices.Contains(s.Afar, to):
			unfit = fmt.Errorf("%s has not caught up with the primary", to)
		case !s.CanHandOver:
			unfit = errors.New("too few standbys are up to elect another primary")
		}
		if unfit == nil || wait.Sleep(ctx, cluster.TickInterval) != nil {
			return unfit
		}
	}
}

// quiesce stops the traffic and returns a standby that has the whole log.
func (a *Agent) quiesce(ctx context.Context, epoch uint64, to string, window time.Duration) (string, error) {
	// Transactions cannot finish while commits hang.
	probing, stop := context.WithTimeout(ctx, a.rules.Patience())
	defer stop()
	if _, err := a.database.Barrier(probing); err != nil && ctx.Err() == nil {
		return "", errNoCommit
	}
	// A standby that is far behind catches up while the traffic still flows.
	if _, err := a.awaitSuccessor(ctx, to, nearEnough); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, max(window, drainWindow+farTrips*a.published.snapshot().FarTrip))
	defer cancel()
	if window != longDrainWindow {
		a.drainFar(ctx, epoch)
	}
	if err := a.drain(ctx, epoch, window == longDrainWindow); err != nil {
		return "", errUndrained
	}
	if _, err := a.database.Barrier(ctx); err != nil {
		return "", fmt.Errorf("no commit reached the standbys: %w", err)
	}
	return a.awaitSuccessor(ctx, to, 0)
}

// drainFar gives the far proxies a start, since their transactions take many times longer. The others serve meanwhile.
func (a *Agent) drainFar(ctx context.Context, epoch uint64) {
	if trip := a.published.snapshot().FarTrip; trip > 0 {
		ctx, cancel := context.WithTimeout(ctx, farStart*trip)
		defer cancel()
		a.published.drainBeyond(epoch, trip/2)
		_ = a.control.WaitDrained(ctx) // all are waited for next
	}
}

func (a *Agent) drain(ctx context.Context, epoch uint64, inPulses bool) error {
	began := time.Now()
	for a.published.drain(epoch); inPulses && time.Since(began) < pulsedDrainWindow; a.published.drain(epoch) {
		pulse, cancel := context.WithTimeout(ctx, drainPulse+2*a.published.snapshot().FarTrip)
		err := a.control.WaitDrained(pulse)
		if cancel(); err == nil {
			return nil
		}
		if a.published.drain(0); wait.Sleep(ctx, betweenPulses) != nil {
			return err
		}
	}
	return a.control.WaitDrained(ctx)
}

// awaitSuccessor waits until the named standby, or any voter, has flushed the
// log as it is now, give or take slack, and has little left to replay.
func (a *Agent) awaitSuccessor(ctx context.Context, to string, slack control.LSN) (string, error) {
	var end control.LSN
	for began := time.Now(); ; {
		positions, err := a.database.Positions(ctx)
		if end == 0 || slack > 0 {
			end = positions.Flushed
		}
		s := a.published.snapshot()
		for _, standby := range positions.Standbys {
			eligible := standby.Name == to || to == "" && s.Record.Votes(standby.Name) && slices.Contains(s.Admitted, standby.Name)
			eligible = eligible && !s.Reports[standby.Name].Delayed && a.hasOverrides(s.Reports[standby.Name])
			if to == "" && s.Successor != "" && time.Since(began) < successorPatience {
				eligible = eligible && standby.Name == s.Successor
			}
			if err == nil && eligible && standby.Flushed+slack >= end && standby.Replayed+nearEnough >= end {
				return standby.Name, nil
			}
		}
		if wait.Sleep(ctx, time.Millisecond) != nil {
			return "", errors.New("the successor did not catch up")
		}
	}
}

func (a *Agent) awaitEpochAfter(ctx context.Context, epoch uint64) (cluster.Failover, error) {
	ctx, cancel := context.WithTimeout(ctx, openPatience)
	defer cancel()
	for {
		state, changed := a.State()
		if failovers := a.published.snapshot().Record.Failovers; state.Epoch > epoch && len(failovers) > 0 {
			return failovers[len(failovers)-1], nil
		}
		select {
		case <-changed:
		case <-time.After(a.rules.Patience()):
			if a.majorityHasStopped(ctx) {
				return cluster.Failover{}, errors.New("the primary has stepped down, but too few agents are left to elect another")
			}
		case <-ctx.Done():
			return cluster.Failover{}, errors.New("the primary has stepped down, but no successor has opened yet; see 'holdfast status'")
		}
	}
}

// majorityHasStopped is true when, for one, the whole cluster is being shut down.
func (a *Agent) majorityHasStopped(ctx context.Context) bool {
	record := a.published.snapshot().Record
	running := slices.DeleteFunc(slices.Clone(record.Voters), func(name string) bool {
		member, _ := record.Member(name)
		return a.peers.refuses(ctx, member.AgentAddr)
	})
	return len(running) < cluster.Majority(len(record.Voters))
}
