package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/oversight"
)

// CountAgentCall counts a call that the World makes.
func (r *Relay) CountAgentCall() { r.counters.AgentCalls++ }

// Snapshot copies the relay's state, but for its sessions.
func (r *Relay) Snapshot() oversight.Snapshot {
	r.tick()
	snap := oversight.Snapshot{
		View: r.view, Serving: r.serving(), Closing: r.orders.Draining(), Sessions: r.Clients(),
		Pinned: r.pinned, JournalBytes: r.journals.Bytes, Counters: r.counters.Copy(), Paused: r.orders.Pauses(),
	}
	snap.Counters.Replaced = r.sched.Replaced
	snap.Pools = r.describePools()
	for _, b := range r.backends {
		snap.Backends = append(snap.Backends, oversight.BackendInfo{
			Backend: b.id, User: b.class.User, State: oversight.StateName(b.State), For: r.now - b.Since, Sessions: len(b.users), Statements: b.statements.Len(),
		})
	}
	for key, n := range r.forecast.Counts() {
		snap.Unreplayable = append(snap.Unreplayable, oversight.Unreplayable{
			Database: key.Database, Shape: key.Statement, Reason: key.Reason, Count: n, Of: r.forecast.All(key.Database),
		})
	}
	snap.EverUnreplayable, snap.Rehearsing = r.forecast.Total(), r.forecast.Rehearsing()
	return snap
}

func (r *Relay) describePools() []oversight.PoolInfo {
	list := make([]oversight.PoolInfo, 0, len(r.classes))
	place := make(map[*class]int, len(r.classes))
	for _, c := range r.classes {
		info := oversight.PoolInfo{User: c.User, Database: c.Database, Sessions: c.sessions}
		place[c], list = len(list), append(list, info)
	}
	for _, b := range r.backends {
		if b.State >= pool.Closing {
			continue
		}
		list[place[b.class]].AddBackend(b.State, b.replica)
	}
	for _, s := range r.active {
		if w := s.w; w.wait == flow.ForPrimary || w.wait == flow.ForBackend || w.wait == flow.ForPin || w.wait == flow.ForVerdict {
			list[place[s.class]].AddWaiter(r.now - w.since)
		}
	}
	return list
}

// Clients returns the number of connected clients.
func (r *Relay) Clients() int {
	n := len(r.sessions)
	for _, h := range r.hubs {
		if !h.session.closed {
			n--
		}
	}
	return n
}

// DescribeClients describes every session.
func (r *Relay) DescribeClients() []oversight.ClientInfo {
	r.tick()
	list := make([]oversight.ClientInfo, 0, len(r.sessions))
	for _, s := range r.sessions {
		info := oversight.ClientInfo{
			PID: s.key.PID, User: s.class.User, Database: s.class.Database, Address: s.address, State: "idle",
			Age: r.now - s.since, Pin: s.pin.String(), Settings: s.settings.Len(), Statements: s.statements.Len(),
		}
		info.Application, _ = s.settings.Get("application_name")
		if s.w != nil {
			if info.State = s.w.wait.State(); s.w.wait > flow.ForRoom {
				info.Waiting = r.now - s.w.since
			}
		}
		if s.backend != nil {
			info.Node, info.BackendPID = s.backend.id.Node, s.backend.id.PID
		}
		info.Channels, _ = s.listening.Size()
		list = append(list, info)
	}
	return list
}

// countOver counts a transaction whose client has its result.
func (s *Session) countOver() {
	r, w := s.r, s.w
	read, b := w.plan.Read(), w.request.Backend
	if w.executed {
		r.forecast.CountAll(s.class.Database, 1+uint64(w.train.Joined()))
	}
	if n := w.train.Joined(); n > 0 && b != nil {
		backendOf(b).class.usage.Add(n)
	}
	r.counters.CountEnding(oversight.Ending{
		Joined: w.train.Joined(), Executed: w.executed, Read: read, OnReplica: w.replica,
		InZone: w.executed && (w.replica || read) && b != nil && backendOf(b).inZone(), Rescued: w.history.Recovered() && w.history.Replays() > 0,
	})
}
