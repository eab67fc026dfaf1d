package cluster

import (
	"fmt"
	"time"
)

// rehearsalLife is several of the driver's rehearsals. One that hangs, as on a stalled disk, reports nothing.
const rehearsalLife = 20 * time.Second

// CannotDetach begins the obstacle of a standby that could not even vote.
const CannotDetach = "its agent cannot write the server's settings"

// rehearsal is the driver's latest trial of what a promotion needs.
type rehearsal struct {
	at       time.Time
	obstacle string
}

// Rehearsed takes the outcome of one, which is empty if all was well.
func (n *Node) Rehearsed(now time.Time, obstacle string) Output {
	return n.step(now, func() { n.server.rehearsal = rehearsal{now, obstacle} })
}

// obstacle says why a failover could not count on promoting this node now.
func (n *Node) obstacle() string {
	switch s, role := &n.server, n.role(); {
	case s.state == following && s.rehearsal.obstacle != "":
		return s.rehearsal.obstacle
	case role != "standby":
		return "it is " + role
	case !n.record.Votes(n.name()) && (n.cfg.Self.NonVoter || !n.record.Far(n.name())): // a move could promote a far one
		return "it has no vote"
	case s.jammed:
		return "a disk with its tables has stalled"
	case s.rehearsal.at.IsZero():
		return "it has not been checked yet"
	case n.since(s.rehearsal.at) > rehearsalLife:
		return "its check does not finish"
	case n.since(s.observed) > n.cfg.Patience():
		return "its server does not answer its agent"
	case s.status.Flushed.LSN > s.status.Replayed+largeBacklog:
		return fmt.Sprintf("it would first have to replay over %d MB", largeBacklog>>20)
	}
	return ""
}
