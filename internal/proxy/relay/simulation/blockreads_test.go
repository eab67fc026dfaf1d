package simulation

import (
	"strings"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

// lockTable follows a text that the server has parsed or run.
func (s *server) lockTable(text string) {
	s.locksTable = s.locksTable || strings.Contains(text, "from t") || strings.Contains(text, `from "t"`)
}

// holdsTable reports whether the client's backend is the primary's, and has locked t.
func (c *client) holdsTable() bool {
	for _, info := range c.proxy.relay.DescribeClients() {
		if s := c.w.server(control.Backend{PID: info.BackendPID}); info.PID == c.key.PID && s != nil {
			return s.node == c.w.primary && s.locksTable
		}
	}
	return false
}

const withoutLock = " without the lock"

// unlocked marks a standby's row if no transaction of its client's has locked the table on the primary.
func (s *server) unlocked(st *statement) string {
	if !s.w.blockReads || s.node == s.w.primary || s.w.faults || st.by.holdsTable() {
		return ""
	}
	return withoutLock
}

// checkLocked takes that mark off.
func (c *client) checkLocked(got string) string {
	got, unlocked := strings.CutSuffix(got, withoutLock)
	if unlocked && c.status != wire.Idle {
		c.failf("has read a table in a block that has not locked it")
	}
	return got
}

// readingBlock is a block that reads for a while, and may then do anything.
func (w *world) readingBlock() (requests [][]shape) {
	statements := []shape{[]shape{begin, begin, begin, begin, beginSnapshot}[w.IntN(5)]}
	for range 2 + w.IntN(7) {
		switch {
		case w.oneIn(8):
			statements = append(statements, w.mix.shapes[w.IntN(len(w.mix.shapes))])
		case w.oneIn(10):
			statements = append(statements, readAside)
		default:
			statements = append(statements, readRow)
		}
	}
	for _, what := range append(orderly(statements), commit) {
		requests = append(requests, []shape{what})
	}
	return requests
}

func TestPromisesHoldWhenReplicasAnswerReadsInBlocks(t *testing.T) {
	wanted := []string{"in blocks on replicas", "rescued", "told 57014", "a shown commit was lost", "taken over"}
	seeded.Each(t, max(48, *seeded.Schedules), wanted, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newWorld(t, seed, seen)
		w.blockReads, w.sessionConsistency, w.share = true, seed%4 == 1, max(w.share, w.pick(2, 8, 16))
		w.replayDelay = w.pick(1, 2, w.replayDelay)
		for _, n := range w.nodes {
			n.delay = w.pick(1, 2, n.delay)
		}
		w.workersDie = seed%8 == 3
		w.start(w.pick(1, 1, 2), max(6, w.share/2))
		for range 1500 {
			if w.oneIn(2 * w.roughness) {
				w.disturb()
			}
			for _, c := range w.clients[:len(w.clients)/2] {
				if len(c.plan) == 0 {
					c.plan = w.readingBlock()
				}
			}
			w.recover(true)
			if w.turn(true); w.workersDie && w.oneIn(300) {
				w.proxies[w.IntN(len(w.proxies))].replaceWorker()
			}
		}
		return w.finish()
	})
}

// Its replay would read other rows, and it has nothing to commit.
func TestABlockThatOnlyLockedCommitsThoughItsPrimaryDies(t *testing.T) {
	const kept = "its commit needed no replay"
	seeded.Each(t, 24, []string{kept}, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newWorld(t, seed, seen)
		w.blockReads = true
		return stage(w, seed, func(w *world, a, _ *client, step int) {
			a.do(readRow, begin, readRow)
			for _, s := range w.servers {
				s.paused = s.paused || s.locksTable
			}
			a.ask([]shape{commit})
			w.pass(1 + step)
			w.outage(0)
			w.passUntil(func() bool { return a.gone || len(a.asked) == 0 })
			if c := a.proxy.relay.Snapshot().Counters; c.BlockReads == 1 && c.BackendsLost > 0 && c.Replays == 0 {
				w.note(kept)
			}
		})
	})
}

// The committer stands still once the standbys have its commit, so only they show it.
func TestABlockSeesOnThePrimaryWhatAReplicaHasShownIt(t *testing.T) {
	const early = "a block saw a commit before the primary showed it"
	seeded.Each(t, max(48, *seeded.Schedules/4), []string{early}, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newWorld(t, seed, seen)
		w.blockReads, w.modes, w.replayDelay = true, false, 1
		return stage(w, seed, func(w *world, a, b *client, _ int) {
			a.do(readRow, begin, readRow)
			row, until := b.newStatement(insertRow), w.now+hold/10
			unshown := w.logCommit(w.newXID(), []write{{statement: row}}, false)
			row.verdict, w.flushed = unknown, w.end()
			w.when(func() bool { return w.now >= until }, func() { w.show(unshown) })
			for i := range w.recent {
				w.recent[i] = row
			}
			w.pass(100)
			a.plan = [][]shape{{readRow}, {readRow}, {insertAside}, {readRow}, {commit}}
			if w.pass(400); a.known[row] && !unshown.shown {
				w.note(early)
			}
		})
	})
}
