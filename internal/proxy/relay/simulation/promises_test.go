package simulation

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/tools/testkit/seeded"
)

// TestPromisesHoldForEveryKindOfTraffic checks P1 to P7, and that no client gets another's state.
func TestPromisesHoldForEveryKindOfTraffic(t *testing.T) {
	wanted := []string{
		"told 40001", "told 08007", "told 57P03", "told 53300", "told 57014", "ended by 08006",
		"paused a client", "paused a server", "drained a client", "drained a server", "notifications", "looks at the catalog",
		"the function wrote", "the function tenan", "kept its locks", "locks retaken", "listened again", "a shown commit was lost",
		"rescued", "diverged", "doubt committed", "doubt aborted", "on replicas", "journal overflows", "scrubs",
		"schema checks", "a schema check was set off", "schema checks that can fail a write", "unannounced definition", "probes for the xid and the settings",
	}
	for _, name := range kindNames {
		if name != "mistakes" {
			wanted = append(wanted, "ran "+name)
		}
	}
	seeded.Each(t, *seeded.Schedules*2, wanted, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newWorld(t, seed, seen)
		w.start(w.pick(1, 1, 2), max(8, w.share*3/2))
		for range 1500 {
			w.busyTurn()
		}
		return w.finish()
	})
}

func (w *world) busyTurn() {
	if w.oneIn(w.roughness) {
		w.disturb()
	}
	if w.newFailIn = 0; w.faults && w.oneIn(6) {
		w.newFailIn = 1 + w.IntN(12) // most likely in a replay's first messages
	}
	w.recover(true)
	w.turn(true)
}

// finish makes the checks that must wait for the end, and returns the digest.
func (w *world) finish() uint64 {
	w.calmDown()
	for _, c := range w.clients {
		c.plan = [][]shape{{readState}} // a session that has lost something says so now
	}
	w.calmDown()
	w.checkAtRest()
	w.checkRows()
	return w.Digest()
}

// calmDown runs until every client has had all its answers, and its notifications.
func (w *world) calmDown() {
	unfinished := func(c *client) bool {
		return !c.gone && (len(c.asked)+len(c.plan) > 0 || c.status != 'I' || c.stalled())
	}
	began := w.now
	w.holdsBlocks, w.newFailIn = false, 0
	for quiet := 0; quiet < 80; quiet++ {
		if i := slices.IndexFunc(w.clients, unfinished); i >= 0 && w.now-began > 20*hold {
			w.clients[i].failf("never finishes")
		} else if i >= 0 || !w.opened || w.now < w.serverStallsTo {
			quiet = 0
		}
		w.tick = min(w.tick+w.tick/40, 5*time.Millisecond)
		w.recover(false)
		w.turn(false)
	}
}

// checkAtRest fails if anything outlasts the clients.
func (w *world) checkAtRest() {
	for _, c := range w.clients {
		if !c.gone {
			c.checkHeard()
			c.leave()
		}
	}
	w.tick = 100 * time.Millisecond
	// A write whose client has left is still carried out, and may be waiting for a lease with no backend open.
	hasSessions := func(p *proxy) bool { return p.relay.Snapshot().Sessions > 0 }
	for i := 0; i < 300 && (i < 20 || len(w.servers) > 0 || slices.ContainsFunc(w.proxies, hasSessions)); i++ {
		w.turn(false)
	}
	for _, p := range w.proxies {
		s := p.relay.Snapshot()
		if s.Sessions != 0 || s.Pinned != 0 || s.JournalBytes != 0 || len(s.Backends) != 0 || p.held() != 0 {
			w.failf("left at rest: %d sessions, %d pins, %d bytes of journals, %d connections, %+v", s.Sessions, s.Pinned, s.JournalBytes, p.held(), s.Backends)
		}
		c := s.Counters
		for what, n := range map[string]uint64{
			"rescued": c.Rescued, "diverged": c.Diverged, "doubt committed": c.DoubtCommitted, "doubt aborted": c.DoubtAborted,
			"on replicas": c.ReplicaReads, "in blocks on replicas": c.BlockReads, "scrubs": c.Scrubs, "locks retaken": c.LocksRetaken, "listened again": c.ListenedAgain, "journal overflows": c.JournalOverflows,
		} {
			w.seen[what] += int(n)
		}
	}
}

// checkRows compares what the clients were told with the log that has survived.
func (w *world) checkRows() {
	for _, st := range w.drawn {
		switch n := len(st.commits); {
		case n > 1:
			w.failf("%v has committed %d times", st, n)
		case n == 0 && st.happened:
			w.failf("%v is lost, after a client was told of it", st)
		case n == 1 && st.verdict == uncommitted:
			w.failf("%v has committed, and %s was led to think not", st, st.by.transcript.Name)
		case n == 1 && st.toldOf >= 0 && st.toldOf != st.after:
			w.failf("%v has committed as a replay, which rests on %d where the first run did on %d", st, st.after, st.toldOf)
		}
	}
}
