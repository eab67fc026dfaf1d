package postgres

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/shared/cluster"
)

// A new primary's workers start at once, and would confirm all that its log holds, of which the quorum may not have the end yet.
// So they are hushed until a barrier has committed and MendSlots has run. The line in role.conf is the only
// record of that, so that it outlasts every change of the quorum and a restart of the agent.
//
// A hushed worker still answers when its publisher asks. So the gate lets none connect until the barrier, or until the epoch has opened if this
// is a move's far winner, whose quorum the home's next election would not ask.

const hushLine = "wal_receiver_status_interval = '0'\n"

// raisePatience is the longest that an epoch's opening waits for the subscriptions.
const raisePatience = 250 * time.Millisecond

func (s *Server) isHushed() bool {
	text, _ := os.ReadFile(s.ServerPath("role.conf")) // none before the first start
	return strings.Contains(string(text), hushLine)
}

// hush is for the role that a standby is promoted to. Barrier follows that.
func (s *Server) hush(r role) (role, error) {
	s.subscriptions.barrierFollows.Store(true)
	if r.hushed = s.subscriptions.exist.Load(); r.hushed {
		return r, s.Tools.WriteQuickly(s.DataPath(loggate.Unopened), "")
	}
	return r, pgnode.RemoveIfExists(s.DataPath(loggate.Unopened))
}

// raiseWhileHushed comes before a new primary's barrier. The old one may have raised an option too late for this one to hear.
func (s *Server) raiseWhileHushed(ctx context.Context) {
	if !s.isHushed() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, raisePatience)
	defer cancel()
	conn := pgnode.LocalSession(s.Admin())
	defer conn.Close()
	_ = subscription.MakeAllWait(ctx, conn, s.Opts.Log) // the watch tries again and reports, and a failover must go on
}

// resumeHush takes over from an agent that has promoted this server, and ended before it had lifted the hush.
func (s *Server) resumeHush(instance string) {
	if s.subscriptions.barrierFollows.Swap(true) || !s.isHushed() {
		return
	}
	go func() {
		for ; instance == s.Instance(); time.Sleep(pgnode.RetryPause) {
			if s.commitBarrier(context.Background()) == nil { // it ends with the server at the latest
				s.unhush(instance)
				return
			}
		}
	}()
}

// unhush follows a barrier of that instance. It works beside the ops, since it may wait for a publisher.
func (s *Server) unhush(instance string) {
	if !s.isHushed() {
		return
	}
	if last := s.subscriptions.unhushed.Swap(&instance); last != nil && *last == instance {
		return
	}
	go func() {
		runs := func() bool { return instance == s.Instance() }
		for runs() && !s.releaseWorkers(runs) {
			time.Sleep(cluster.TickInterval)
		}
		subscription.MendSlots(context.Background(), s.Admin(), s.Opts.Log, runs)
		for ; runs(); time.Sleep(pgnode.RetryPause) {
			err := errors.Join(s.dropHushLine(runs), s.Reload())
			if err == nil {
				return
			}
			s.Opts.Log.Warn("cannot let the subscriptions report to their publishers", "error", err)
		}
	}()
}

// releaseWorkers follows a barrier, and reports whether the gate lets them connect by now.
func (s *Server) releaseWorkers(runs func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), pgnode.RetryPause)
	defer cancel()
	record, err := s.Opts.Record(ctx)
	if err != nil || record.Far(s.Opts.Name) || record.Epoch > s.Leads() {
		return false
	}
	return runs() && pgnode.RemoveIfExists(s.DataPath(loggate.Unopened)) == nil
}

// dropHushLine leaves a later instance's alone.
func (s *Server) dropHushLine(runs func() bool) error {
	s.roleMu.Lock()
	defer s.roleMu.Unlock()
	text, err := os.ReadFile(s.ServerPath("role.conf"))
	if err != nil || !runs() {
		return err
	}
	return s.Tools.WriteQuickly(s.ServerPath("role.conf"), strings.Replace(string(text), hushLine, "", 1))
}

// subscriptionKeeper is the state of the work on subscriptions that Status starts.
type subscriptionKeeper struct {
	exist atomic.Bool
	watch subscription.Watch

	barrierFollows atomic.Bool            // this agent has promoted a server, or has found a primary
	unhushed       atomic.Pointer[string] // the last instance for which that was begun
}

func (s *Server) tendSubscriptions(instance string, exist, standby bool) {
	k := &s.subscriptions
	k.exist.Store(exist)
	if !standby {
		s.resumeHush(instance)
	}
	k.watch.StartAs(s.Admin, s.Opts.Log, func() bool { return !standby && k.exist.Load() && instance == s.Instance() }, false)
}
