package observe

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Anything may stream under a member's name and through its slot, such as a clone of its disk. So a WAL sender counts only as far
// as the member's own server says that it has come, until the sender is proved to be that server's. It is once, in this order:
//
//  1. the server has had a connection to this primary;
//  2. the primary has had just one sender of that name, and a log up to some position;
//  3. the same connection has brought the server more than that.
//
// That takes a few queries for each connection, and none for a commit.

// receiver is a standby's connection to the server that it follows.
type receiver struct {
	pid        uint32 // a WAL receiver has one connection in its life
	host, port string
	flushed    cluster.LSN
}

// testimony is what is known of a member from its own server.
type testimony struct {
	name              string // that it streams under, or empty
	flushed, replayed cluster.LSN
	sender            uint32 // the one that is proved to be its own, or zero
	trouble           string // why it does not count
	usurps            string // another node's name, under which it streams
}

// senders ties the WAL senders of one reign to the members.
type senders struct {
	nodes []Node
	ask   []chan struct{} // for each node

	mu    sync.Mutex
	known []testimony // likewise
}

func newSenders(nodes []Node) *senders {
	s := &senders{nodes: nodes, known: make([]testimony, len(nodes))}
	for range nodes {
		s.ask = append(s.ask, make(chan struct{}, 1))
	}
	return s
}

func (s *senders) isNode(name string) bool {
	return slices.ContainsFunc(s.nodes, func(n Node) bool { return strings.EqualFold(n.Name, name) })
}

// limit keeps of each standby's report what a member bears out, and has the members asked about the rest.
func (s *senders) limit(p control.Positions) (kept []control.Standby) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range s.known {
		if t.sender != 0 && !slices.ContainsFunc(p.Standbys, func(b control.Standby) bool { return b.Sender == t.sender }) {
			s.known[i].sender = 0 // its process id may be used again
		}
	}
	doubted := false
	for _, told := range p.Standbys {
		i := s.whoStreamsAs(told.Name)
		if i < 0 {
			doubted = doubted || s.isNode(told.Name) || slices.Contains(ruleWords(p.Rule), strings.ToLower(told.Name))
			continue
		}
		standby := told
		if t := s.known[i]; t.sender == 0 || t.sender != told.Sender {
			standby.Flushed, standby.Replayed = min(told.Flushed, t.flushed), min(told.Replayed, t.replayed)
		}
		kept, doubted = append(kept, standby), doubted || standby != told
	}
	for i, t := range s.known {
		if doubted && t.sender == 0 {
			wait.Nudge(s.ask[i])
		}
	}
	return kept
}

// note takes a node's testimony, unless it would speak for another node. It reports whether its trouble is new.
func (s *senders) note(node int, t testimony) bool {
	if s.isNode(t.name) && !strings.EqualFold(t.name, s.nodes[node].Name) {
		t = testimony{trouble: "its server streams as " + t.name, usurps: t.name}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isNew := t.trouble != "" && t.trouble != s.known[node].trouble
	s.known[node] = t
	return isNew
}

// trouble says why that node's server does not count, or returns "".
func (s *senders) trouble(name string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, t := range s.known {
		if t.trouble != "" && s.nodes[i].Name == name {
			return "the primary's agent cannot confirm what it has: " + t.trouble
		}
	}
	return ""
}

// holdup says why a standby of the rule cannot count though it may stream, or returns "".
func (s *senders) holdup(rule string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range ruleWords(rule) {
		if name == "*" || name == noStandby || s.whoStreamsAs(name) >= 0 {
			continue
		} else if !s.isNode(name) {
			return "commits wait for the standby " + name + ", which has no [[node]]; list it, or give it Patroni's tag nosync"
		}
		for i, t := range s.known {
			if t.trouble != "" && (strings.EqualFold(s.nodes[i].Name, name) || strings.EqualFold(t.usurps, name)) {
				return "commits wait for the standby " + name + ", and the node " + s.nodes[i].Name + " does not count: " + t.trouble
			}
		}
	}
	return ""
}

// whoStreamsAs needs s.mu.
func (s *senders) whoStreamsAs(name string) int {
	return slices.IndexFunc(s.known, func(t testimony) bool { return strings.EqualFold(t.name, name) })
}

// inquiry questions one member's server, over a connection that lasts until its sender is proved.
type inquiry struct {
	*reign
	member   lookout
	receiver uint32      // of step 1
	direct   bool        // that is connected to this primary
	sender   uint32      // of step 2
	from     cluster.LSN // likewise
}

// inquire lasts as long as the reign.
func (r *reign) inquire(node int) {
	n := r.cfg.Nodes[node]
	q := &inquiry{reign: r}
	q.member.config = r.adminOf(n)
	q.member.latest.Store(&sighting{})
	defer q.member.close()
	for {
		select {
		case <-r.senders.ask[node]:
		case <-r.ctx.Done():
			return
		}
		t, err := q.next()
		if err != nil {
			t, q.receiver = testimony{trouble: strings.Join(strings.Fields(err.Error()), " ")}, 0
		}
		if err != nil || t.sender != 0 {
			q.member.close()
		}
		if r.ctx.Err() == nil && r.senders.note(node, t) {
			r.log.Warn("a standby does not count", "node", n.Name, "reason", r.senders.trouble(n.Name))
		}
		if err != nil {
			wait.Sleep(r.ctx, retryInterval)
		} else if t.name == "" {
			wait.Sleep(r.ctx, lookInterval)
		}
	}
}

func (q *inquiry) next() (t testimony, err error) {
	ctx, cancel := context.WithTimeout(q.ctx, lookLimit)
	defer cancel()
	seen, err := q.member.query(ctx)
	if err != nil || seen.Primary || seen.History != q.server.History {
		return t, err
	}
	t = testimony{name: seen.StreamsAs, flushed: max(seen.receiver.flushed, seen.replayed), replayed: seen.replayed}
	if seen.receiver.pid != q.receiver {
		q.receiver, q.sender, q.direct = seen.receiver.pid, 0, sameAddress(net.JoinHostPort(seen.receiver.host, seen.receiver.port), q.self.SQLAddr)
	}
	switch {
	case !q.direct: // another standby may be feeding it
	case q.sender == 0:
		q.sender, q.from, err = q.db.LoneSender(ctx, t.name)
	case seen.receiver.flushed > q.from:
		t.sender, q.receiver = q.sender, 0
	}
	return t, err
}

func sameAddress(a, b string) bool {
	x, errX := net.ResolveTCPAddr("tcp", a)
	y, errY := net.ResolveTCPAddr("tcp", b)
	return errX == nil && errY == nil && x.String() == y.String()
}
