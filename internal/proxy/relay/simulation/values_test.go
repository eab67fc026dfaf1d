package simulation

import (
	"regexp"
	"strconv"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit/seeded"
)

// This file models a sequence. Its only state is its records in the log, so a failover can take draws back.

const drawID shape = "insert into g (n) values (#) returning id"

var (
	numbered = effects.Table{Name: "g", Sequences: []uint32{20000}, Columns: []effects.Column{{Name: "id", Sequence: 20000}, {Name: "n"}}}
	keptID   = regexp.MustCompile(`^INSERT INTO g \(n, id\) OVERRIDING SYSTEM VALUE VALUES \((\$?\d+), '(\d+)'\) RETURNING id$`)
)

// withoutKeptID returns the client's text of a statement, and the id that a replay has put in, or zero.
func withoutKeptID(text string) (string, int) {
	m := keptID.FindStringSubmatch(text)
	if m == nil {
		return text, 0
	}
	id, _ := strconv.Atoi(m[2])
	return drawID.with(m[1]), id
}

func (c *cluster) lastID() (id int) {
	for _, r := range c.log {
		if r.kind == drawRecord {
			id++
		}
	}
	return id
}

func (s *server) insertNumbered(st *statement) bool {
	w := s.w
	if st.after = s.keptID; s.keptID == 0 {
		st.after = w.lastID() + 1
	} else if w.seen["kept an id"]++; s.keptID > w.lastID() {
		w.failf("%v keeps the id %d, which the sequence has yet to issue", st, s.keptID)
	}
	if !s.insert(st) {
		return false
	}
	if s.keptID == 0 {
		s.log(record{kind: drawRecord})
	}
	s.row([]byte(strconv.Itoa(st.after)))
	return true
}

func (p *proxy) Reserve(_ control.Reservation, done func(bool)) { p.w.later(func() { done(false) }) }

// gotID takes the reply to drawID. checkRows compares it with what has committed.
func (c *client) gotID(st *statement, id string) {
	st.toldOf, _ = strconv.Atoi(id)
	for _, other := range c.w.drawn {
		if other != st && other.shape == drawID && other.toldOf == st.toldOf {
			c.failf("is given the id %s for %v, which %v has had", id, st, other)
		}
	}
}

func TestKeptIDsOutlastASecondFailover(t *testing.T) {
	seeded.Each(t, *seeded.Schedules, []string{"kept an id", "committed after two replays"}, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		return stage(newWorld(t, seed, seen), seed, func(w *world, a, b *client, step int) {
			first := len(w.drawn) + 1
			a.do(begin, drawID)
			a.ask([]shape{drawID}) // whose row may have come, and not be safe
			w.pass(w.IntN(12))
			w.outage(0)
			b.ask([]shape{drawID})
			w.passUntil(func() bool { return w.opened })
			w.pass(step * 4)
			w.outage(0)
			b.do(drawID)
			if a.do(drawID, commit); w.drawn[first].runs == 3 && w.drawn[first].verdict == committed {
				w.seen["committed after two replays"]++
			}
		})
	})
}
