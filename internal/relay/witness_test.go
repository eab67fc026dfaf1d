package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdfast/internal/control"
)

// voting models the standbys whose acknowledgements make the quorum, and their agents.
type voting struct {
	voters   map[string]*voter
	settled  control.LSN
	changing bool // other standbys make the quorum
	trouble  int  // turns between restarts, and between changes of the voters, on average
}

type voter struct {
	delay   int         // in turns, on average
	has     control.LSN // by its present receiver
	counted control.LSN // by the primary, from any receiver

	witness *Witness
	link    *pipe
	answers []answerInFlight
}

// addVoters has the quorum follow from the standbys' own positions.
func (w *simulation) addVoters(standbys int) {
	w.addFollowers(standbys - 1)
	w.quorumDelay, w.settled, w.voters = 1<<30, w.flushed, map[string]*voter{}
	for _, n := range w.view.Nodes[1:] {
		w.voters[n.Name] = &voter{delay: 1 + w.random.IntN(20)}
	}
}

func (w *simulation) DialWitness(witness *Witness, _ control.View) {
	w.later(func() {
		v := w.voters[witness.Name]
		v.witness, v.link, v.answers = witness, &pipe{}, nil
		witness.Connected(v.link)
	})
}

// vote is one turn of the voters.
func (w *simulation) vote(happens func() bool) {
	if w.voters == nil {
		return
	}
	after := func(turns int) bool { return turns > 0 && w.random.IntN(turns) == 0 }
	var counted []control.LSN
	for _, n := range w.view.Nodes[1:] {
		v := w.voters[n.Name]
		if after(v.delay) {
			v.has = w.flushed
		}
		v.counted = max(v.counted, v.has)
		counted = append(counted, v.counted)
		if after(w.trouble) { // it restarts with an old disk, and is dialled again at once
			if v.has, v.delay = 1, 1+w.random.IntN(200); v.witness != nil {
				v.witness.Closed()
				v.witness.heard -= witnessRetry
				v.witness = nil
			}
		}
		w.testify(v, happens)
	}
	slices.Sort(counted)
	w.safe = max(w.safe, counted[len(counted)-control.QuorumOf(len(counted))])
	switch {
	case !w.changing:
		w.changing = after(w.trouble)
	case after(10):
		w.changing, w.settled = false, w.flushed
	default:
		w.safe = w.flushed
	}
}

// testify is a standby's agent.
func (w *simulation) testify(v *voter, happens func() bool) {
	if v.witness == nil {
		return
	}
	if size := len(control.AppendFrontierRequest(nil, 0)); len(v.link.out) >= size && happens() {
		v.link.out = v.link.out[size:]
		due := w.now + time.Duration(w.random.Int64N(int64(w.answerDelay)*int64(v.delay%3*(v.delay%3))+1))
		v.answers = append(v.answers, answerInFlight{due, control.AppendFrontier(nil, &control.Frontier{Epoch: w.view.Epoch, Fresh: v.has})})
	}
	for len(v.answers) > 0 && v.answers[0].due <= w.now {
		v.witness.Receive(v.answers[0].frame)
		v.answers = v.answers[1:]
	}
}

func (v *voting) settledNow() control.LSN {
	if v.changing {
		return 0
	}
	return v.settled
}

// TestReadsAreFreshByTheWordOfWitnesses checks P6 and P7 while voters restart and change.
func TestReadsAreFreshByTheWordOfWitnesses(t *testing.T) {
	var asked uint64
	for seed := range uint64(*schedules) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newSimulation(t, seed, 8)
			pick := func(choices ...int) int { return choices[w.random.IntN(len(choices))] }
			w.addVoters(pick(1, 2, 3, 6))
			w.writeRate, w.standbyDelay, w.trouble = float64(pick(100, 1000))/1000, pick(4, 30), pick(0, 100, 300)
			w.answerDelay = time.Duration(pick(4, 8)) * time.Millisecond
			newReadLoad(w, pick(4, 16)).run(1500, float64(pick(8, 10))/10)
			asked += w.relay.counters.Witnessed
			w.checkAtRest()
		})
	}
	if asked < uint64(*schedules) {
		t.Errorf("witnesses were asked %d times", asked)
	}
}

// The log takes long to reach the standbys here, all at the same moment. Time is simulated.
func TestWitnessesSaveAReadTheWaitForUnacknowledgedLog(t *testing.T) {
	const transit = 40 // turns
	mean := func(witnesses bool) time.Duration {
		w := newSimulation(t, 1, 8)
		w.addVoters(2)
		w.writeRate, w.standbyDelay, w.answerDelay = 1, 1<<30, 4*time.Millisecond
		for _, v := range w.voters {
			v.delay = 0
		}
		w.tasks = append(w.tasks, func() bool {
			w.received, w.restoring = max(w.received, w.flushed-min(w.flushed, transit)), false
			for _, v := range w.voters {
				v.has = w.received
			}
			if !witnesses {
				w.settled = 0
			}
			return false
		})
		l := newReadLoad(w, 8)
		l.run(4000, 1)
		return l.run(4000, 1)
	}
	if with, without := mean(true), mean(false); with > without*3/4 {
		t.Errorf("a read takes %v with witnesses and %v without", with, without)
	}
}

// As on one busy machine, where asking them would only take its time.
func TestWitnessesThatAreAsSlowAsThePrimaryAreRarelyAsked(t *testing.T) {
	w := newSimulation(t, 1, 8)
	w.addVoters(2)
	w.writeRate, w.standbyDelay, w.answerDelay = 1, 4, 4*time.Millisecond
	for _, v := range w.voters {
		v.delay = 2
	}
	l := newReadLoad(w, 8)
	l.run(2000, 1)
	asked, requests := w.relay.counters.Witnessed, w.relay.frontier.Last()
	l.run(8000, 1)
	asked, requests = w.relay.counters.Witnessed-asked, w.relay.frontier.Last()-requests
	if asked == 0 || asked > uint64(requests)/8 {
		t.Errorf("they were asked %d times, beside %d requests to the primary", asked, requests)
	}
}
