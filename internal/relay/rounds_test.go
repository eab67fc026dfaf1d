package relay

import (
	"slices"
	"testing"

	"holdfast/internal/control"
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
		a.pipe, a.to = pipe{}, to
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
	for ; len(a.out) > 0 && !a.silent && w.random.IntN(3) > 0; a.questions++ {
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
