package relay

import (
	"sort"
	"time"
)

// With the oldest request served first, nobody waits much longer than an outage
// lasted. But a client that had several transactions to run meanwhile could send
// only the first. At the back of the queue, each of the others would wait for the
// whole backlog again. So a client that comes straight back keeps most of its place.

const (
	// A request counts as having waited for the last one if it follows within
	// straightBack, or within this part of that one's wait: after a long outage a
	// client has thousands of answers to take in at once.
	straightBack, straightBackPart = 30 * time.Millisecond, 10
	// Each turn costs a client this part of its lead, so that one that never pauses cannot keep the front.
	leadLostPerTurn = 5
)

// answered is a session's latest request, as long as a backlog is being worked off.
type answered struct{ place, at time.Duration }

// inBacklog reports whether queues may still hold what an outage has left behind.
func (r *Relay) inBacklog() bool { return r.answered != nil }

// place returns since when the session's client is taken to have been waiting.
func (s *Session) place() time.Duration {
	began := s.w.began
	if last, ok := s.r.answered[s]; ok && began-last.at < max(straightBack, (last.at-last.place)/straightBackPart) {
		return last.place
	}
	return began
}

// keepPlace notes the end of a request.
func (s *Session) keepPlace() {
	r, w := s.r, s.w
	if !r.inBacklog() {
		return
	}
	place := s.place()
	if w.place == place { // it has had a turn
		place += (r.now - place) / leadLostPerTurn
	}
	r.answered[s] = answered{place, r.now}
}

// queueUp puts the session in one of a pool's lanes.
func (s *Session) queueUp(p *pool, lane int) {
	r, w, queue := s.r, s.w, &p.lanes[lane]
	*queue.push(), w.place = s.park(forBackend), r.now
	if !r.inBacklog() || p.node != r.view.Primary || lane == replayLane || w.began == 0 {
		return
	}
	w.place = s.place()
	last := queue.len() - 1
	at := sort.Search(last, func(i int) bool {
		for !queue.at(i).valid() {
			i++ // the last one is
		}
		return i == last || queue.at(i).s.w.place > w.place
	})
	for i := last; i > at; i-- {
		*queue.at(i) = *queue.at(i - 1)
	}
	*queue.at(at) = waiter{s, s.serial}
}

// tendBacklog ends the time in which places are kept.
func (r *Relay) tendBacklog() {
	if r.serving() && r.now-r.servingSince > backlogFor {
		r.answered = nil
	}
}
