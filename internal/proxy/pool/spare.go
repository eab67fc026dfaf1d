package pool

import "slices"

// A waiter whose transaction has done other work cannot make way. If such have every backend, what would end their wait
// must still run. So a proxy may have one spare backend beyond its share, which serves nothing else and is never left idle.

type spare struct {
	backend *Backend
	dialed  *Node // it is the next to be added there
}

// rescuer returns the line's oldest request that may have the spare, or nil.
func (l *Line) rescuer() *Request {
	if i := slices.IndexFunc(l.urgent.all(), func(r *Request) bool { return r.Rescues }); i >= 0 {
		return l.urgent.all()[i]
	}
	return nil
}

// openSpare dials it.
func (s *Scheduler) openSpare(l *Line) Decision {
	f := &s.facts
	if s.spare.dialed = nil; s.spare.backend != nil || !l.isPrimary() || len(s.backends) < f.Share {
		return nil
	}
	if n := l.class.Node(s.primary); l.rescuer() != nil && l.opening == 0 && f.Now >= n.restUntil {
		s.spare.dialed = n
		return Dial{n}
	}
	return nil
}

// useSpare grants or closes it as soon as it is idle.
func (s *Scheduler) useSpare() Decision {
	b := s.spare.backend
	if b == nil || b.State != Idle && b.State != Carried {
		return nil
	}
	if r := b.Line.rescuer(); r != nil && b.State == Idle && b.Line.isPrimary() && s.facts.Serving && r.Owner.Rate(b) >= 0 {
		return s.start(r, b)
	}
	return Close{b}
}

// excess is how many backends the proxy has beyond its share and the spare.
func (s *Scheduler) excess() int {
	n := len(s.backends) - s.census[Closing] - s.facts.Share
	if b := s.spare.backend; b != nil && b.State != Closing {
		n--
	}
	return n
}
