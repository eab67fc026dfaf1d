package observe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const (
	renewInterval = leaseTerm / 10
	retryInterval = 100 * time.Millisecond
	keptFailovers = 50
)

var errNoWait = errors.New("synchronous_standby_names is empty, so commits wait for no standby")

// reign is one attempt to serve, on one life of the local server.
type reign struct {
	*Agent
	ctx     context.Context
	end     context.CancelCauseFunc
	server  *sighting       // as it began
	history cluster.History // of its timelines
	senders *senders

	// The rest is guarded by Agent.mu.
	epoch      uint64 // zero until it has opened
	follows    uint64 // the last that gave a lease before it
	quorum     int
	granted    map[string]time.Time // when each grantor was last asked with success
	watermark  watermark
	witnesses  map[string]bool // the agents that have stored its Rule
	hints      hintGuard
	acceptLoss func() // while it waits for an operator

	archiveFindings []control.Finding
}

// lead serves for as long as Patroni keeps the local server a primary that is safe to use.
func (a *Agent) lead(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, lookInterval) {
		seen := a.server.latest.Load()
		if !seen.Primary || a.obstacle(seen) != "" {
			continue
		}
		r := &reign{Agent: a, server: seen, senders: newSenders(a.cfg.Nodes), quorum: required(seen.rule), witnesses: map[string]bool{}, granted: map[string]time.Time{}}
		r.hints = hintGuard{oldestXID: seen.oldestXID, reached: map[string]cluster.LSN{}}
		r.ctx, r.end = context.WithCancelCause(seen.life)
		stop := context.AfterFunc(ctx, func() { r.end(ctx.Err()) })
		a.update(func() { a.reign = r })
		var chores sync.WaitGroup
		r.end(r.run(&chores))
		chores.Wait()
		stop()
		cause := context.Cause(r.ctx)
		a.update(func() { a.reign, a.lastFailure = nil, cause.Error() })
		wait.Sleep(ctx, retryInterval)
	}
}

// run leaves in chores what ends only with the reign.
func (r *reign) run(chores *sync.WaitGroup) (err error) {
	if r.history, err = cluster.ParseHistory(r.server.ancestry, uint64(r.server.Timeline)); err != nil {
		return err
	}
	for i, n := range r.cfg.Nodes {
		if n.Name != r.self.Name {
			chores.Go(func() { r.inquire(i) })
			chores.Go(func() { r.cleanPages(n) })
		}
	}
	// Asking for epoch zero changes nothing. It comes before the barrier, whose log
	// could make up for what a server on an old disk lacks.
	known, err := r.canvass(0)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := r.judgeSlots(known); err != nil {
		return err
	}
	r.retireSlots(chores)
	// A deposed primary has lost its standbys, and gets no further than this.
	if _, err := r.barrier(); err != nil {
		return err
	}
	r.allowPlugins()
	epoch, known, err := r.claim()
	if err != nil {
		return err
	}
	if last := known.Record; last.Epoch > 0 && last.Timeline != r.server.Timeline {
		if err := r.skipOIDs(); err != nil {
			return err
		}
	}
	// Only a barrier after the claim shows that no other node has taken over meanwhile.
	safe, err := r.barrier()
	if err != nil {
		return err
	}
	last := known.Record
	opened := record{Epoch: epoch, Primary: r.self.Name, Timeline: r.server.Timeline, Failovers: last.Failovers}
	if last.Epoch > 0 {
		f := control.Failover{Epoch: epoch, From: last.Primary, To: r.self.Name, Reason: "Patroni promoted it", At: time.Now().UTC(), Took: time.Since(began)}
		if last.Timeline == opened.Timeline {
			f.Reason = "the same primary, after an interruption"
		}
		if r.excused == last.Epoch {
			f.Reason = "forced; an operator accepted the loss of commits"
		}
		opened.Failovers = append(last.Failovers[max(0, len(last.Failovers)+1-keptFailovers):], f)
	}
	first := watermark{Epoch: epoch, Primary: r.self.Name, Timeline: r.history[len(r.history)-1], Safe: safe, Rule: r.Agent.server.latest.Load().rule}
	first.Unarchived = known.Watermark.Unarchived
	r.update(func() {
		first.Retiring = strings.Join(r.retiring.slots, " ")
		r.epoch, r.follows, r.lastFailure, r.watermark, r.quorum = epoch, last.Epoch, "", first, required(first.Rule)
	})
	r.log.Info("epoch opened", "epoch", epoch, "timeline", opened.Timeline, "took", time.Since(began))
	var renewals sync.WaitGroup
	for _, n := range r.cfg.Nodes {
		renewals.Go(func() { r.renew(n, request{epoch, opened.Timeline, &opened}) })
	}
	renewals.Go(func() { r.keepArchive(first.Unarchived) })
	if r.Agent.server.latest.Load().subscribed {
		renewals.Go(func() {
			if subscription.MendSlots(r.ctx, r.Agent.server.admin(), r.log, func() bool { return true }); r.ctx.Err() == nil {
				r.mended.Store(r.server)
			}
		})
	}
	r.raiseWatermark()
	renewals.Wait()
	r.log.Warn("epoch ended", "epoch", epoch, "reason", context.Cause(r.ctx))
	return nil
}

// barrier puts all that the server has committed on its synchronous standbys.
// That includes what a restart made visible without them.
func (r *reign) barrier() (cluster.LSN, error) {
	return database{r.db, r.Agent}.Barrier(r.ctx)
}

// claim gets a new epoch from a majority, and waits out the leases that they know of.
func (r *reign) claim() (epoch uint64, known reply, err error) {
	// Without a majority there is no point in raising what has been promised.
	if known, err = r.canvass(0); err != nil {
		return 0, known, err
	}
	epoch = known.Promised + 1
	if known, err = r.canvass(epoch); err != nil {
		return 0, known, err
	}
	wait.Sleep(r.ctx, known.Wait)
	return epoch, known, r.ctx.Err()
}

// canvass asks a majority for the epoch, returns the most that any of them knows,
// and holds the server to that.
func (r *reign) canvass(epoch uint64) (known reply, err error) {
	replies, err := r.askMajority(request{Epoch: epoch, Timeline: r.server.Timeline})
	if err != nil {
		return known, err
	}
	for _, g := range replies {
		known.Wait, known.Promised = max(known.Wait, g.Wait), max(known.Promised, g.Promised)
		if known.Watermark = newer(known.Watermark, g.Watermark); g.Record.Epoch > known.Record.Epoch {
			known.Record = g.Record
		}
	}
	if last := known.Record; last.Timeline > r.server.Timeline {
		return known, fmt.Errorf("this server is on timeline %d, but %s has served on timeline %d", r.server.Timeline, last.Primary, last.Timeline)
	}
	return known, r.answerFor(known.Watermark)
}

// askMajority returns as soon as a majority has agreed.
func (r *reign) askMajority(req request) ([]reply, error) {
	answers := make(chan *reply, len(r.cfg.Nodes))
	for _, n := range r.cfg.Nodes {
		go func() {
			if reply, err := r.ask(r.ctx, n, question{request: req}); err == nil && (reply.Granted || req.Epoch == 0) {
				answers <- &reply
			} else {
				answers <- nil
			}
		}()
	}
	var grants []reply
	for range r.cfg.Nodes {
		if g := <-answers; g != nil {
			if grants = append(grants, *g); len(grants) == r.majority() {
				return grants, nil
			}
		}
	}
	return nil, fmt.Errorf("only %d of %d agents agree to a new epoch", len(grants), len(r.cfg.Nodes))
}

func (r *reign) renew(n Node, req request) {
	for ; r.ctx.Err() == nil; wait.Sleep(r.ctx, renewInterval) {
		r.mu.Lock()
		asked, renewal := time.Now(), question{req, r.watermark}
		r.mu.Unlock()
		switch reply, err := r.ask(r.ctx, n, renewal); {
		case err != nil:
		case reply.Granted:
			r.update(func() {
				if r.granted[n.Name] = asked; renewal.Watermark.RuledAt == r.watermark.RuledAt {
					r.witnesses[n.Name] = true
				}
			})
		default:
			r.end(fmt.Errorf("%s has promised epoch %d", n.Name, reply.Promised))
		}
	}
}

// lease needs Agent.mu.
func (r *reign) lease() time.Duration {
	if r.ctx.Err() != nil || len(r.granted) < r.majority() {
		return 0
	}
	left := make([]time.Duration, 0, 8)
	for _, asked := range r.granted {
		left = append(left, leaseTerm-time.Since(asked))
	}
	slices.Sort(left)
	return max(0, left[len(left)-r.majority()])
}
