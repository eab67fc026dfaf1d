package pool

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// Statements of many shapes can wait for one table's lock, so the last idle backend is kept from a table as it is from a shape.

// table counts a line's backends whose latest statement names it.
type table struct {
	running int
	movedAt time.Duration // when one last went on to something else, or the first came

	inquireAt   time.Duration
	lockedUntil time.Duration // so long its backends are taken to wait for all of it, and not for some rows
}

// inquireEvery is the pause between two questions about a table whose backends stand still.
const inquireEvery = 4 * Stall

// Inquire asks how many of some backends on one node wait for a table's lock.
type Inquire struct {
	Backends []*Backend
	table    *table
}

// Answer takes that number.
func (q Inquire) Answer(waiting int, now time.Duration) {
	if q.table.inquireAt, q.table.lockedUntil = now+inquireEvery, 0; 2*waiting > len(q.Backends) {
		q.table.lockedUntil = now + recently
	}
}

// inquire asks about a table that holds a quarter of the share or nearly all of its line, and gives none back.
func (s *Scheduler) inquire() Decision {
	now := s.facts.Now
	if now-s.inquiredAt < brief || !s.facts.Serving || s.eighth() == 0 {
		return nil
	}
	for _, b := range s.backends {
		for _, t := range b.tables {
			if 4*t.running < s.facts.Share && (t.running < b.Line.open-1 || t.running < 2) || now-t.movedAt < Stall || now < t.inquireAt {
				continue
			}
			t.inquireAt = now + recently
			return Inquire{slices.DeleteFunc(slices.Clone(s.backends), func(other *Backend) bool {
				return other.Node != b.Node || !slices.Contains(other.tables, t)
			}), t}
		}
	}
	s.inquiredAt = now
	return nil
}

// mostNames is how many tables a shape is known by.
const mostNames = 32

// Name gives the shape the tables of its statement, unless it has them.
func (h *Shape) Name(list func() []string) {
	if h.names == nil {
		names := append([]string{}, list()...)
		h.names = names[:min(len(names), mostNames)]
		h.reaches = slices.Clone(h.names)
		for _, name := range names {
			h.tables += xxh3.HashString(name)
		}
	}
}

// Tables identifies those, and is zero if there are none.
func (h *Shape) Tables() uint64 { return h.tables }

// Continue says that the backend's request has gone on to a statement of another shape, as others that begin like it may.
func (b *Backend) Continue(h *Shape, now time.Duration) {
	opener := b.shape
	if opener == nil {
		return
	}
	b.holdTables(h.names, now)
	for _, name := range h.names {
		if len(opener.reaches) < 2*mostNames && !slices.Contains(opener.reaches, name) {
			opener.reaches = append(opener.reaches, name)
		}
	}
}

func (b *Backend) holdTables(names []string, now time.Duration) {
	const most = 8 << 10
	for _, t := range b.tables {
		t.running, t.movedAt = t.running-1, now
	}
	l := b.Line
	if b.tables = b.tables[:0]; l.tables == nil || len(l.tables) > most {
		l.tables = map[string]*table{}
	}
	for _, name := range names {
		t := l.tables[name]
		if t == nil {
			t = &table{}
			l.tables[name] = t
		}
		if t.running++; t.running == 1 {
			t.movedAt = now
		}
		b.tables = append(b.tables, t)
	}
}

// crowdsTable reports whether the request may come to a table that has over half of its line, and has given none back for so long.
// Common shapes may only be waiting for one row, so they count only if the table is known to be locked.
func (s *Scheduler) crowdsTable(r *Request, still time.Duration) bool {
	l := r.Line
	return r.Shape != nil && !r.Urgent && s.eighth() > 0 && slices.ContainsFunc(r.Shape.reaches, func(name string) bool {
		switch t := l.tables[name]; {
		case t == nil || 2*t.running <= l.open || s.facts.Now-t.movedAt < still || !r.Owner.IsTable(name):
			return false
		case r.Owner.Altered(name), s.facts.Now < t.lockedUntil && (!r.reads() || !l.isPrimary()): // a standby knows only the locks that stop reads
			return true
		default:
			return !r.reads() && l.open > s.facts.Share/2 && 2*s.rareOn(t) > l.open
		}
	})
}

// rareOn counts the table's backends whose shapes have too few to be kept from the last.
func (s *Scheduler) rareOn(t *table) (n int) {
	for _, b := range s.backends {
		if b.shape != nil && b.shape.running < s.eighth() && slices.Contains(b.tables, t) {
			n++
		}
	}
	return n
}
