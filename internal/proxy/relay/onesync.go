package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A Sync costs a server a transaction and a packet. So ordinary reads that are stacked on a replica share one, and
// each has a Close of its portal in the place of its own. They all arrived before that transaction began, and none can tell that
// it is in it. But an error has the server skip the rest, and no reply shows which of them is slow. So then they all run again,
// each with its Sync. See journal/short-path.md.

// sharePause is how long a backend's reads keep their Syncs after an error, so that frequent ones cost few runs.
const sharePause = time.Second

var closeUnnamedPortal, readyAndIdle = wire.AppendText(nil, wire.Close, "P"), wire.AppendReady(nil, wire.Idle)

// chooseSync comes ahead of all that an attempt sends.
func (s *Session) chooseSync(stmts []effects.Statement) {
	w, b := s.w, s.backend
	w.sharesSync = b.replica && b.checks.Gathering() && s.r.now >= b.sharesFrom && w.plan.Short() && !w.history.Recovered() && !w.train.Planned() &&
		!w.Script.Active() && s.ordinary() && len(stmts) == 1 && stmts[0].Flags == 0 && placing.IsOneRun(w.unread())
	if !w.sharesSync {
		s.keepOwnSync()
	}
}

// keepOwnSync gives the attempt a transaction to itself. One that changes the backend's settings needs that:
// what it borrows must end with it, and a server reports its parameters only at a Sync.
func (s *Session) keepOwnSync() {
	s.w.sharesSync = false
	s.backend.endSharedSync()
}

// sendLastSync ends the transaction, or leaves that to what follows it.
func (s *Session) sendLastSync() {
	w, b := s.w, s.backend
	if !w.sharesSync || !b.checks.Gathering() || w.delta.Len() > 0 {
		s.send(syncMessage, exchange.Closing).readAs(exchange.TransactionOver)
		return
	}
	b.link.Write(closeUnnamedPortal)
	e := s.expect(wire.Sync, exchange.Closing)
	e.readAs(exchange.TransactionOver)
	e.standIn = true
	s.r.watchStack(b) // even if it stays alone: a timeout would be an error, and it would wait for a second
}

// endSharedSync comes ahead of whatever must have a transaction of its own, and behind the stack.
func (b *Backend) endSharedSync() {
	if n := b.queue.Len(); n > 0 && b.queue.At(n-1).standIn && b.State < pool.Closing {
		b.sendAlone(syncMessage, expect{role: exchange.Optional})
	}
}

// sharingSync counts the reads that are yet to be answered ahead of the next true Sync, and have none of their own.
func (b *Backend) sharingSync() (n int) {
	for i := 0; b.replica && i < b.queue.Len() && !b.queue.At(i).endsSkipping(); i++ {
		if b.queue.At(i).standIn {
			n++
		}
	}
	return n
}

// dissolve follows an error among such reads. Those ahead of it have lost their check, and those behind may count on a skipped Parse.
func (b *Backend) dissolve() {
	b.sharesFrom = b.r.now + sharePause
	for _, s := range snapshot(b.users) {
		if s.backend == b {
			b.r.counters.Reruns++
			s.w.avoid.Evicted(s.w.proof.Ticket())
			s.rerun()
		}
	}
}
