package relay

import (
	"cmp"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/control"
)

// topology is the simulation's nodes. The first two take turns as the primary,
// and any others follow.
type topology struct {
	announced bool // the view's epoch has not opened

	loginCost  time.Duration  // of a node's time, which its logins share
	loginDelay time.Duration  // the least that one takes
	logins     map[string]int // under way, by node

	// After a failover a follower goes unlisted for up to listingDelay. One that
	// is ahead of the fork answers all that while, and is then restarted.
	listingDelay time.Duration
	aheadChance  float64
	listedFrom   map[string]time.Duration
	ahead        map[string]bool

	stuckAt map[string]control.LSN // what a standby is reported at while its replay stands still
}

func (w *simulation) addFollowers(n int) {
	w.listingDelay, w.aheadChance = 20*time.Millisecond, 0.4
	w.listedFrom, w.ahead, w.stuckAt = map[string]time.Duration{}, map[string]bool{}, map[string]control.LSN{}
	for i := range n {
		w.view.Nodes = append(w.view.Nodes, control.Node{Name: fmt.Sprint("follower", i)})
	}
	w.relay.SetView(w.view)
}

// logIn calls done when the node has spent a login's cost on it.
func (w *simulation) logIn(node string, done func()) {
	if w.logins == nil {
		w.logins = map[string]int{}
	}
	w.logins[node]++
	left, last, due := w.loginCost, w.now, w.now+w.loginDelay
	w.tasks = append(w.tasks, func() bool {
		if left, last = left-(w.now-last)/time.Duration(w.logins[node]), w.now; left > 0 || w.now < due {
			return false
		}
		w.logins[node]--
		done()
		return true
	})
}

// elect promotes the other of the first two nodes and returns its name. Its
// connections survive, and are told with their next reply.
func (w *simulation) elect() string {
	winner := map[string]string{"a": "b", "b": "a"}[w.view.Primary]
	for _, s := range w.servers {
		if s.node == winner && s.standby {
			s.standby = false
			s.say(&pgproto3.ParameterStatus{Name: "in_hot_standby", Value: "off"})
		}
	}
	if w.listedFrom != nil {
		w.listedFrom[w.view.Primary], w.listedFrom[winner] = w.now+w.listingDelay, 0
	}
	for _, n := range w.view.Nodes[2:] {
		w.listedFrom[n.Name] = w.now + w.listingDelay/2 + time.Duration(w.random.Float64()*float64(w.listingDelay/2))
		w.ahead[n.Name] = w.ahead[n.Name] || w.random.Float64() < w.aheadChance
	}
	return winner
}

// rejoin restarts the followers that were ahead, once their time has come.
func (w *simulation) rejoin() {
	for _, n := range w.view.Nodes[2:] {
		if w.ahead[n.Name] && w.now >= w.listedFrom[n.Name] {
			w.ahead[n.Name] = false
			for _, s := range w.servers {
				s.dead = s.dead || s.node == n.Name
			}
		}
	}
}

func (w *simulation) replicas() (list []control.Replica) {
	for _, n := range w.view.Nodes {
		if n.Name != w.view.Primary && w.now >= w.listedFrom[n.Name] {
			list = append(list, control.Replica{Name: n.Name, Replayed: cmp.Or(w.stuckAt[n.Name], w.reported)})
		}
	}
	return list
}
