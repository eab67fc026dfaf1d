package cluster

import (
	"slices"
	"time"
)

// The voters all stand in one region, the home. The other region's nodes follow the primary, and nothing waits for them.
// So the record needs no field for the home, and cannot disagree with its quorums. See journal/regions.md.

// Home is the voters' region. It is empty until an epoch has opened, and in a cluster without regions.
func (r Record) Home() string {
	for _, name := range r.Voters {
		if region := r.placement(name).Region; region != "" && r.Epoch > 0 {
			return region
		}
	}
	return ""
}

// Far reports whether a member stands in another region than the home.
func (r Record) Far(name string) bool {
	region := r.placement(name).Region
	return region != "" && differ(region, r.Home())
}

// FarRegion is the region that is not the home, if any member stands there.
func (r Record) FarRegion() string {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return r.Far(m.Name) }); i >= 0 {
		return r.Members[i].Region
	}
	return ""
}

// inRegion returns the member as the record will have it. No edit of a file may move the home, or split the voters.
func (r Record) inRegion(m Member) Member {
	if listed := r.placement(m.Name).Region; r.Epoch > 0 && (listed != "" || r.Votes(m.Name) && differ(m.Region, r.Home())) {
		m.Region = listed
	}
	return m
}

// votersUnder is the set on which the commits of an election's winner will rest.
func (r Record) votersUnder(winner string) []string {
	switch {
	case slices.Contains(r.Next, winner):
		return r.Next
	case r.MovesTo(winner):
		return slices.DeleteFunc(slices.Clone(r.Move.Voters), func(name string) bool { return !r.MovesTo(name) })
	case r.Epoch == 0: // every founder has been heard, and nothing has been committed
		return slices.DeleteFunc(slices.Clone(r.Voters), func(name string) bool { return differ(r.placement(name).Region, r.placement(winner).Region) })
	}
	return r.Voters
}

// regionWarning says that the node's file and the record disagree.
func (n *Node) regionWarning() string {
	if n.record.inRegion(n.cfg.Self).Region == n.cfg.Self.Region {
		return ""
	}
	return "its file gives it another region than the cluster has it in; correct that, or remove the node and add it again"
}

// Written says that every commit which the primary had acknowledged by then, on its own clock, lies at or before that position.
type Written struct {
	Position Position
	By       time.Time
}

// keptWritten is a few seconds of heartbeats. A node that is further behind knows its lag less exactly, and overstates it.
const keptWritten = 64

// arrears is how a far node's log stands to the primary's.
type arrears struct {
	awaited  []Written
	complete time.Time // see Report.Complete
}

func (a *arrears) await(w Written) {
	if len(a.awaited) > 0 && a.awaited[0].Position.Epoch != w.Position.Epoch {
		a.awaited = nil
	}
	if w != (Written{}) {
		a.awaited = append(a.awaited[:min(len(a.awaited), keptWritten-1)], w)
	}
}

func (a *arrears) reach(flushed Position) {
	for len(a.awaited) > 0 && a.awaited[0].Position.Epoch == flushed.Epoch && a.awaited[0].Position.LSN <= flushed.LSN {
		a.complete, a.awaited = later(a.complete, a.awaited[0].By), a.awaited[1:]
	}
}

// Lag is what the loss of the home would cost: how far the longest log of the far region is behind the primary's.
type Lag struct {
	Time  time.Duration
	Bytes uint64
	// AtLeast says that no node there has caught up with this primary yet, so both count only from its promotion.
	AtLeast bool
}

// lag is nil without a far region.
func (n *Node) lag() *Lag {
	r, far := n.reign, n.record.FarRegion()
	if far == "" {
		return nil
	}
	var complete time.Time
	var reaches LSN
	for _, m := range n.record.Members {
		if s := r.standby(m.Name); m.Region == far && !s.report.Empty {
			complete, reaches = later(complete, s.report.Complete), max(reaches, s.holding.reaches)
		}
	}
	lag, end := &Lag{AtLeast: complete.IsZero() || reaches == 0}, n.server.status.Flushed.LSN
	if complete.IsZero() {
		complete = r.openedAt
	}
	if reaches == 0 && len(r.history) > 0 {
		reaches = r.history[len(r.history)-1].Start
	}
	lag.Time, lag.Bytes = max(0, n.since(complete)), uint64(end-min(end, reaches))
	return lag
}
