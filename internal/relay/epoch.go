package relay

import (
	"cmp"
	"slices"
	"time"

	"holdfast/internal/wire"
)

// carryLimit is how long a backend is kept for a standby that the new primary
// has not listed. One that follows is listed within about two heartbeats.
const carryLimit = time.Second

// changeOver gives up the backends and the plans that came from the old
// primary's history, and gets ready for the sessions that have been waiting.
func (r *Relay) changeOver() {
	if r.carried, r.opening = nil, true; r.servingSince != 0 {
		r.answered = map[*Session]answered{}
	}
	r.window = writeWindow{}
	for _, c := range r.classes {
		c.inheritUse(r.view.Primary)
	}
	for _, b := range snapshot(r.backends) {
		if !b.carry() {
			b.lose(nil)
		}
	}
	for _, s := range snapshot(r.active) {
		if s.w == nil {
			continue
		}
		s.w.solo = false // the replicas that were late for it were waiting for a dead primary
		switch s.w.wait {
		case forSafe:
			s.outlivedEpoch()
		case forBackend, forFresh:
			s.wake()
		case forVerdict:
			s.fencedByEpoch()
		}
	}
	r.claimCarried()
	r.expectWaiting()
}

// carry keeps an idle backend of a standby for the new epoch, and reports
// whether it is one. Nothing is sent to it until its node is the primary or is
// listed as a replica. A server is stopped before it is rewound or replaced, so
// a connection that still answers then is as good as one opened then.
func (b *Backend) carry() bool {
	r := b.r
	if node, _ := r.node(b.id.Node); !b.replica || node.SQLAddr != b.addr || b.state != idle && !b.isCarried() {
		return false
	}
	b.enter(unconfirmed)
	b.id.Epoch, b.replica, b.ticket = r.view.Epoch, b.id.Node != r.view.Primary, 0
	r.carried = append(r.carried, b)
	return true
}

// isCarried reports whether the backend is from an earlier epoch, and its node has no place in this one yet.
func (b *Backend) isCarried() bool { return b.state == unconfirmed && b.ticket == 0 }

// claimCarried takes into use the carried backends whose nodes have a place in
// the epoch. Each must first answer a Sync, which shows that it is alive and
// has the server say whether it is still a standby; offer checks that.
func (r *Relay) claimCarried() {
	r.carried = slices.DeleteFunc(r.carried, func(b *Backend) bool {
		if _, listed := r.frontier.Replayed(b.id.Node); b.isCarried() && (listed || !b.replica) {
			b.enter(busy)
			b.link.Write(syncMessage)
			*b.queue.push() = expect{sent: wire.Sync, role: support}
		}
		return !b.isCarried()
	})
}

// resume lets in the sessions that have waited for a primary, oldest request
// first. Those who came while the last lease was still live have waited the
// longest, but were the last to reach the gate.
func (r *Relay) resume() {
	r.servingSince, r.opening = r.now, false
	r.gated = slices.DeleteFunc(r.gated, func(w waiter) bool { return !w.valid() })
	slices.SortStableFunc(r.gated, func(a, b waiter) int { return cmp.Compare(a.s.w.began, b.s.w.began) })
	r.openGate()
}
