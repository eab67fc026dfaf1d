// Package fence keeps track of backends whose connections have ended, and which may live on. It says when to have the agent end one,
// when the proxy must terminate it by itself, and who has to wait until then.
package fence

import (
	"iter"
	"slices"
	"time"

	"holdfast/internal/proxy/relay/ring"
	"holdfast/internal/shared/control"
)

// If the path to the primary's server breaks, the server keeps a backend's locks until its own keepalives fail.
// The agent sees no reason to end it, since it still hears the proxy. So the proxy asks it to.

// delay is how long a server gets to close a connection, and an epoch to end, before that is asked.
const delay = time.Second

// leftover is a backend whose connection has ended, and which may live on with locks.
type leftover struct {
	id  control.Backend
	due time.Duration
}

// Parting is what a backend was like when the proxy hung up on it.
type Parting struct {
	at     time.Duration
	locked bool
}

// HangUp notes that, and whether it may have had locks.
func HangUp(now time.Duration, locked bool) Parting { return Parting{now, locked} }

// Unheard reports whether such a backend may live on with them, since the server has been too slow to close the connection.
func (p Parting) Unheard(closedAt time.Duration) bool { return p.locked && closedAt-p.at > delay }

// List has all such backends. R is a handle on the role as which one has logged in. The zero value is ready.
type List[R comparable] struct {
	leftovers ring.Queue[leftover]
	strays    []*Stray[R]
}

// Left notes one that may have locks, and whose connection has ended now.
func (l *List[R]) Left(id control.Backend, now time.Duration) {
	*l.leftovers.Push() = leftover{id, now + delay}
}

// Due takes off the list, and yields, those that the agent is to end by now. A verdict does that, unless the backend is committing.
func (l *List[R]) Due(now time.Duration, primary string) iter.Seq[control.Backend] {
	return func(yield func(control.Backend) bool) {
		for l.leftovers.Len() > 0 && l.leftovers.Front().due <= now {
			if left := l.leftovers.Pop(); left.id.Node == primary && !yield(left.id) { // of whatever epoch
				return
			}
		}
	}
}

// Stray is a lost backend that may yet commit.
type Stray[R comparable] struct {
	id   control.Backend
	role R
	// overdue says that no agent could be asked in time, so its client has had 08007. That client
	// is to look whether it committed, so the backend is fenced before its database is served again.
	overdue bool
	asked   bool // since then

	terminateAt               time.Duration // see Terminate
	terminating, gone, logged bool
}

// Backend returns which it is.
func (s *Stray[R]) Backend() control.Backend { return s.id }

// Strayed notes one about which the agent is being asked. Unless that has answered by then, it is terminated.
func (l *List[R]) Strayed(id control.Backend, role R, terminateAt time.Duration) *Stray[R] {
	s := &Stray[R]{id: id, role: role, terminateAt: terminateAt}
	l.strays = append(l.strays, s)
	return s
}

// Asked takes the end of that question.
func (l *List[R]) Asked(s *Stray[R], answered bool) {
	if s.overdue = !answered; answered {
		l.forget(s)
	}
}

func (l *List[R]) forget(s *Stray[R]) {
	l.strays = slices.DeleteFunc(l.strays, func(other *Stray[R]) bool { return other == s })
}

// HoldsUp reports whether an overdue one of certain roles is on the primary.
func (l *List[R]) HoldsUp(primary string, concerns func(R) bool) bool {
	return slices.ContainsFunc(l.strays, func(s *Stray[R]) bool { return s.overdue && concerns(s.role) && s.id.Node == primary })
}

// Overdue yields each of those once, for the agent to be asked again.
func (l *List[R]) Overdue() iter.Seq[*Stray[R]] {
	return func(yield func(*Stray[R]) bool) {
		for _, s := range l.strays {
			if !s.overdue || s.asked {
				continue
			}
			if s.asked = true; !yield(s) {
				return
			}
		}
	}
}

// AskedAgain takes the end of that question, which keeps nobody waiting for long. One that takes longer to end becomes a leftover.
func (l *List[R]) AskedAgain(s *Stray[R], answered bool, now time.Duration) {
	if !answered {
		*l.leftovers.Push() = leftover{s.id, now}
	}
	l.forget(s)
}
