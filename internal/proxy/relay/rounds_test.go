package relay

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

// electorate models the voters' agents.
type electorate struct {
	agents map[string]*votingAgent
}

type votingAgent struct {
	pipe
	to        *Voter
	silent    bool
	promised  uint64 // if it is above the view's epoch
	questions int
	distance  time.Duration   // until it answers
	arrivals  []time.Duration // of the questions that it has yet to answer
}

// giveVotes makes a voter of every node.
func (w *simulation) giveVotes() {
	w.view.Nodes, w.agents = slices.Clone(w.view.Nodes), map[string]*votingAgent{}
	for i, node := range w.view.Nodes {
		w.view.Nodes[i].Votes, w.agents[node.Name] = 1, &votingAgent{}
	}
	w.relay.SetView(w.view)
}

func (w *simulation) DialVoter(to *Voter, _ control.View, node string) {
	a := w.agents[node]
	w.later(func() {
		a.pipe, a.to, a.arrivals = pipe{}, to, nil
		to.Connected(&a.pipe)
		w.tasks = append(w.tasks, func() bool { return w.serveRounds(node, a) })
	})
}

// serveRounds reports whether the connection has ended.
func (w *simulation) serveRounds(node string, a *votingAgent) bool {
	if a.aborted {
		a.to.Closed()
		return true
	}
	for len(a.arrivals) < len(a.out)/control.RoundQuestionSize {
		a.arrivals = append(a.arrivals, w.now)
	}
	for ; len(a.out) > 0 && !a.silent && w.now >= a.arrivals[0]+a.distance && w.random.IntN(3) > 0; a.questions++ {
		a.arrivals = a.arrivals[1:]
		round, epoch := control.ParseRoundQuestion(a.out)
		vouch := control.ForItself
		if a.out = a.out[control.RoundQuestionSize:]; max(a.promised, w.view.Epoch) > epoch {
			vouch = control.ForNobody
		} else if node == w.view.Primary && !w.down {
			vouch = control.ForQuorum
		}
		a.to.Receive(control.AppendRoundAnswer(nil, round, vouch))
	}
	return false
}

func TestPromisesHoldWhileRepliesWaitForRounds(t *testing.T) {
	for name, async := range map[string]bool{"sync": false, "async": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, async, func(apps []*application) {
				if w := apps[0].w; w.agents == nil {
					w.giveVotes()
				}
			})
		})
	}
}

const failingWrite = "insert into t values (1/0)"

// newElectorate has the primary a, and that many standbys.
func newElectorate(t *testing.T, standbys int) (*simulation, simpleClient) {
	w := newSimulation(t, 1, 8)
	w.addFollowers(standbys - 1)
	w.giveVotes()
	c := w.newClient()
	w.want("the first answer", c.query(readCount), "")
	return w, c
}

// The lease is live by the relay's clock, and the former primary's server answers, as when their host has been paused.
func TestNoReplyLeavesOnceTheStandbysHavePromisedALaterEpoch(t *testing.T) {
	for name, c := range map[string]struct {
		text              string
		replicas, holding bool
	}{
		"a read on the primary":     {text: readCount},
		"a read on a replica":       {text: readCount, replicas: true},
		"a read in a block":         {text: "begin; " + readCount},
		"an error":                  {text: "select 1/0"},
		"a reply that is held, too": {text: readCount, holding: true},
		"a single write that fails": {text: failingWrite},
		"the same, held":            {text: failingWrite, holding: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, client := newElectorate(t, 2)
			w.relay.cfg.ReplicaReads, w.wantAsync, w.window = c.replicas, c.holding, 1<<20
			w.wait(2 * time.Second)
			w.want("whether replies are held", w.relay.frontier.Latest.Hold, c.holding)
			w.agents["a"].silent, w.agents["b"].promised, w.agents[follower].promised = true, 2, 2
			w.want("the answer", client.query(c.text), noAnswer)
			w.want("the lease", w.relay.serving(), true)
			w.crash()
			w.promote()
			w.wait(time.Second)
			if client.answer() == noAnswer {
				t.Fatal("the new epoch does not answer")
			}
		})
	}
}

func TestARoundNeedsAMajorityAndSparesThePrimary(t *testing.T) {
	w, c := newElectorate(t, 4)
	w.relay.cfg.ReplicaReads = false
	asked := w.agents["a"].questions
	w.agents["b"].silent, w.agents["follower1"].silent = true, true
	for range 20 {
		w.want("with two standbys of four", c.query(readCount), "")
	}
	w.want("questions to the primary", w.agents["a"].questions, asked)

	w.agents[follower].silent, w.agents["a"].silent = true, true
	w.want("with one", c.query(readCount), noAnswer)
	w.agents["a"].silent = false
	w.wait(20 * time.Millisecond)
	w.want("once the primary has vouched for the others", c.answer(), "")
}

func TestDistantStandbysAreNotTakenForSilent(t *testing.T) {
	const standbys, needed, reads = 6, 3, 100
	w, c := newElectorate(t, standbys)
	w.relay.cfg.ReplicaReads = false
	for _, a := range w.agents {
		a.distance = 6 * time.Millisecond
	}
	questions := func() (n int) {
		for range reads {
			w.want("the answer", c.query(readCount), "")
		}
		for _, a := range w.agents {
			n, a.questions = n+a.questions, 0
		}
		return n
	}
	questions() // to learn the distance
	if n := questions(); n > needed*reads*11/10 {
		t.Fatalf("%d reads took %d questions, where %d each would do", reads, n, needed)
	}
}

func TestTheCommitOfASingleWriteNeedsNoRound(t *testing.T) {
	for _, held := range []bool{false, true} {
		w, c := newElectorate(t, 2)
		w.wantAsync, w.window = held, 1<<20
		w.wait(2 * time.Second)
		before := w.relay.counters.Rounds
		w.want("the answer", c.query(insertRow), "")
		w.want("rounds", w.relay.counters.Rounds, before)
	}
}

// bringRounds has the next single writes take a round along.
func (w *simulation) bringRounds(c simpleClient) {
	w.want("a write that commits nothing", c.query(failingWrite), "22012")
}

// readBesideWrites has a client read on replicas, and returns how many rounds that took.
func (w *simulation) readBesideWrites(c simpleClient, reads int) uint64 {
	before, onReplicas := w.relay.counters.Rounds, w.relay.counters.ReplicaReads
	for range reads {
		w.want("the answer", c.query(readCount), "")
		w.wait(50 * time.Millisecond) // or the primary would serve it
	}
	w.want("reads on replicas", w.relay.counters.ReplicaReads-onReplicas, uint64(reads))
	return w.relay.counters.Rounds - before
}

func TestTheLogVouchesForReadsOnlyByWhatFollowsThem(t *testing.T) {
	const reads = 40
	for _, deposed := range []bool{false, true} {
		w, c := newElectorate(t, 2)
		w.relay.cfg.ReplicaReads, w.relay.cfg.ReplicaWait, w.writeRate = true, time.Second, 1
		w.readBesideWrites(c, reads)
		if rounds := w.readBesideWrites(c, reads); rounds > reads/4 {
			t.Fatalf("%d reads beside writes took %d rounds", reads, rounds)
		}

		// The read below leaves without a round. The quorum has the last writes, and the primary hears of that late.
		w.writeRate, w.quorumDelay = 0, 1<<30
		w.flushed++
		if w.agents["a"].silent = true; deposed {
			w.agents["b"].promised, w.agents[follower].promised = 2, 2
		}
		w.relay.cfg.ReplicaWait = time.Hour
		w.want("the answer before the quorum has those", c.query(readCount), noAnswer)
		w.quorumDelay = 1
		w.wait(20 * time.Millisecond)
		w.want("the lease", w.relay.serving(), true)
		w.want("whether it is answered", c.answer() != noAnswer, !deposed)
	}
}

func TestARoundNeedsBothSetsOfVoters(t *testing.T) {
	w, c := newElectorate(t, 2)
	w.view.Nodes = slices.Clone(w.view.Nodes)
	w.view.Nodes[0].Votes, w.view.Nodes[1].Votes = 3, 3 // the follower is leaving
	w.relay.SetView(w.view)
	w.agents["a"].silent, w.agents["b"].silent = true, true
	w.want("without the standby that stays", c.query(readCount), noAnswer)
	w.agents["b"].silent = false
	w.want("with it", c.answer(), "")
}

// An autocommit write's reply cannot be had again.
func TestAReplyThatWaitsForItsRoundOutlivesItsConnection(t *testing.T) {
	w, c := newElectorate(t, 1)
	w.bringRounds(c)
	w.agents["a"].silent, w.agents["b"].silent = true, true
	w.want("the answer", c.query(insertRow), noAnswer)
	w.crash()
	w.want("the answer after the crash", c.answer(), noAnswer)
	w.agents["b"].silent = false
	w.want("the answer after the round", c.answer(), "")
	w.want("rows", w.rows[insertRow], 1)
}

// After a crash the standbys promise at once, and the next epoch opens well within the lease.
func TestAReplyThatWaitsForItsRoundOutlivesItsEpoch(t *testing.T) {
	const write = insertRow + " returning 1"
	for _, closes := range []bool{false, true} {
		w, c := newElectorate(t, 2)
		w.bringRounds(c)
		w.agents["a"].silent, w.agents["b"].promised, w.agents[follower].promised = true, 2, 2
		w.want("the answer", c.query(write), noAnswer)
		if w.crash(); closes {
			w.want("the answer after the crash", c.answer(), noAnswer)
		}
		w.want("the lease", w.relay.serving(), true)
		w.promote()
		w.wait(time.Second)
		w.want("the answer in the next epoch", c.answer(), "")
		w.want("rows", w.rows[write], 1)
	}
}
