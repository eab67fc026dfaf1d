package check

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/tools/drill/history"
)

// story builds a record of one truck, with operations that follow each other.
type story struct {
	history.Record
	truck history.Truck
}

func (s *story) add(op history.Op, code string) *history.Op {
	op.ID = int64(len(s.Ops) + 1)
	op.Sent = time.Duration(op.ID) * time.Second
	op.Due, op.Alive, op.Done = op.Sent, op.Sent, op.Sent+time.Millisecond
	if s.Failures == nil {
		s.Failures = map[int64]history.Failure{}
	}
	if code != "" {
		s.Failures[op.ID] = history.Failure{Code: code}
	}
	s.Ops = append(s.Ops, op)
	return &s.Ops[op.ID-1]
}

func (s *story) apply(op *history.Op) {
	s.truck = history.Truck{Version: history.Version{Moves: s.truck.Moves + 1, Op: op.ID}, PrevOp: s.truck.Op}
}

func (s *story) move() {
	s.apply(s.add(history.Op{Kind: history.Move, Advanced: true, Replaced: s.truck.Version}, ""))
}

func (s *story) doubt(commits bool) {
	if op := s.add(history.Op{Kind: history.Move, Outcome: history.Unknown}, "08007"); commits {
		s.apply(op)
	}
}

func (s *story) dispatch() {
	op := s.add(history.Op{Kind: history.Dispatch, Advanced: true, Replaced: s.truck.Version}, "")
	s.After.Loads = append(s.After.Loads, history.LoadRow{ID: op.ID, Op: op.ID})
	s.apply(op)
}

func (s *story) look() { s.add(history.Op{Kind: history.Lookup, Read: true, Saw: s.truck.Version}, "") }

func (s *story) reissue() {
	s.Hazards = []history.Hazard{history.Sequences}
	s.add(history.Op{Kind: history.Booking, Outcome: history.Refused, LoadID: 2}, "40001")
	s.dispatch()
}

func (s *story) violated() string {
	s.After.Trucks = map[int32]history.Truck{0: s.truck}
	var promises []string
	for _, verdict := range Run(&s.Record).Verdicts {
		if verdict.Violations > 0 {
			promises = append(promises, verdict.Promise)
		}
	}
	return strings.Join(promises, " ")
}

// These are the cases that depend on exact timing, which a live test cannot arrange.
func TestStories(t *testing.T) {
	slow := history.Op{Kind: history.Retune, Slowest: 10*time.Second + time.Millisecond}
	for _, c := range []struct {
		name, want string
		tell       func(*story)
	}{
		{"a standby shows a commit that is lost, and the counter later passes it", "P7", func(s *story) {
			before := s.truck
			s.doubt(true)
			s.look()
			s.truck = before
			s.move()
			s.move()
		}},
		{"a standby shows a commit that is lost, and then replayed later", "P7", func(s *story) {
			s.add(history.Op{Kind: history.Lookup, Read: true, Saw: history.Version{Moves: 1, Op: 3}}, "")
			s.move()
			s.move()
		}},
		{"the primary shows a commit that is lost, and replayed to the same version", "P7", func(s *story) {
			s.move()
			s.look()
			s.Ops[0].Drawn, s.Ops[1].Drawn = 5, 6
		}},
		{"two readers fill one hole with different writes", "P7", func(s *story) {
			before := s.truck
			s.doubt(true)
			s.look()
			s.truck = before
			s.doubt(true)
			s.look()
			s.doubt(true)
			s.doubt(true)
		}},
		{"a write in doubt runs twice, hidden by one that never ran", "P3", func(s *story) {
			s.doubt(false)
			s.doubt(true)
			s.apply(&s.Ops[1])
		}},
		{"a write in doubt runs twice, where no reply names it", "P3", func(s *story) {
			s.doubt(true)
			s.apply(&s.Ops[0])
			s.doubt(true)
			s.doubt(true)
		}},
		{"a replay commits a different version than the one shown", "P4", func(s *story) {
			s.move()
			s.dispatch()
			s.Ops[1].Replaced = history.Version{}
		}},
		{"an 08007 says that a write did commit, and it is gone", "P1", func(s *story) {
			s.doubt(false)
			s.Failures[1] = history.Failure{Code: "08007", Message: "It did commit, but its reply was lost."}
			s.move()
		}},
		{"a read is one write behind", "P6", func(s *story) {
			s.move()
			s.add(history.Op{Kind: history.Lookup, Read: true}, "")
		}},
		{"a read that overlaps the write may miss it", "", func(s *story) {
			s.move()
			s.add(history.Op{Kind: history.Lookup, Read: true}, "").Sent = s.Ops[0].Done
		}},
		{"a session sees a commit under way, and then does not", "P6", func(s *story) {
			s.move()
			s.look()
			s.add(history.Op{Kind: history.Peek, Read: true}, "")
			s.Ops[0].Done = time.Minute
		}},
		{"another session may miss it", "", func(s *story) {
			s.move()
			s.look()
			s.add(history.Op{Kind: history.Peek, Read: true, Session: 1}, "")
			s.Ops[0].Done = time.Minute
		}},
		{"a failover issues again an id that an open transaction was shown", "P3", (*story).reissue},
		{"its proxy was frozen, and it saw no error", "P3", func(s *story) {
			s.reissue()
			s.Ops[0].Dropped, s.Faults = true, []history.Fault{{End: time.Minute, Addresses: []uint16{0}}}
		}},
		{"an earlier run's writes are lost", "P1", func(s *story) {
			s.Before = map[int32]history.Truck{0: {Version: history.Version{Moves: 3, Op: 99}}}
		}},
		{"a statement waits 10 s", "", func(s *story) { s.add(history.Op{Kind: history.Retune, Slowest: 10 * time.Second}, "") }},
		{"it waits a moment longer", "P7", func(s *story) { s.add(slow, "") }},
		{"it waits for a frozen proxy", "", func(s *story) {
			s.add(slow, "")
			s.Faults = []history.Fault{{End: time.Minute, Addresses: []uint16{0}}}
		}},
		{"a proxy thaws, and hangs up on a commit", "P2", func(s *story) {
			s.add(history.Op{Kind: history.Ping, Outcome: history.Unknown, Dropped: true}, history.CodeClosed)
			s.Watched, s.Faults = true, []history.Fault{{End: time.Minute, Addresses: []uint16{0}, Thawed: true}}
		}},
		{"an idle session does not outlive a worker", "P5", func(s *story) {
			s.add(history.Op{Kind: history.Lookup, Outcome: history.Refused, Dropped: true}, history.CodeClosed)
			s.Faults = []history.Fault{{End: time.Minute, Replaced: 1}}
		}},
		{"it waits while another proxy is frozen", "P7", func(s *story) {
			s.add(slow, "")
			s.Faults = []history.Fault{{End: time.Minute, Addresses: []uint16{1}}}
		}},
		{"a cancel reaches a client long after the cancels", "P7", func(s *story) {
			s.add(history.Op{Kind: history.Lookup, Outcome: history.Refused}, "57014")
			s.Faults = []history.Fault{{End: time.Millisecond, Codes: []string{"57014"}}}
		}},
	} {
		s := new(story)
		c.tell(s)
		if got := s.violated(); got != c.want {
			t.Errorf("%s: violated %q, want %q", c.name, got, c.want)
		}
	}
}

// Every honest history passes, and fails once any acknowledged write is taken
// out of it, wherever unknown outcomes leave holes.
func TestSeededHistories(t *testing.T) {
	for seed := range uint64(2000) {
		tell := func(lose bool) string {
			random, s := rand.New(rand.NewPCG(seed, 0)), new(story)
			steps := []func(){s.move, s.dispatch, s.look, func() { s.doubt(true) }, func() { s.doubt(false) }}
			for step, lost := 0, random.IntN(20); step < 20; step++ {
				steps[random.IntN(len(steps))]()
				if before := s.truck; step == lost {
					if s.move(); lose {
						s.truck = before
					}
					s.move()
				}
			}
			return s.violated()
		}
		if honest, lossy := tell(false), tell(true); honest != "" || !slices.Contains(strings.Fields(lossy), "P1") {
			t.Fatalf("seed %d: the honest history violated %q, and the lossy one %q", seed, honest, lossy)
		}
	}
}
