package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// fleetHold models the agent's side of exposures.
type fleetHold struct {
	slowToHold bool // some proxy has yet to
	exposed    map[control.Exposure]bool
}

func (w *simulation) Expose(e control.Exposure, granted func()) func(bool) {
	if w.exposed == nil {
		w.exposed = map[control.Exposure]bool{}
	}
	w.exposed[e] = true
	ended := false
	w.tasks = append(w.tasks, func() bool {
		ready := !w.down && !w.slowToHold
		if ready {
			granted()
		}
		return ready || ended
	})
	return func(over bool) {
		if ended = true; over {
			delete(w.exposed, e)
		}
	}
}

// commitsItself is understood as nothing, and the model takes it for an insert.
const commitsItself = "insert by itself"

func TestAStatementThatCommitsItselfWaitsForTheFleet(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(w *simulation, s *Session)
		code      string // of the client's error
		rows      int
		open      int // exposures that are left to the agent
	}{
		"until all hold":   {func(w *simulation, _ *Session) { w.slowToHold = false }, "", 1, 0},
		"for at most 10 s": {func(*simulation, *Session) {}, failure.CodeNoPrimary, 0, 0},
		"until a cancel":   {func(w *simulation, s *Session) { w.relay.Cancel(s.key) }, failure.CodeCanceled, 0, 0},
		"again on another backend": {func(w *simulation, _ *Session) {
			w.cut(w.servers[len(w.servers)-1])
			w.slowToHold = false
		}, "", 1, 0},
		"and leaves a lost backend to the agent": {func(w *simulation, s *Session) {
			for w.slowToHold = false; !s.w.started; {
				w.turn(1)
			}
			w.cut(w.servers[len(w.servers)-1])
		}, failure.CodeOutcomeUnknown, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 4)
			s, link := w.connect()
			await := func(limit time.Duration) (code string, answered bool) {
				for end := w.now + limit; w.now < end; w.now += time.Millisecond {
					w.turn(1)
					for msg := link.next(); msg != nil; msg = link.next() {
						switch msg[0] {
						case wire.ErrorResponse:
							code = string(wire.Field(msg, 'C'))
						case wire.ReadyForQuery:
							return code, true
						}
					}
				}
				return code, false
			}
			await(time.Second)
			w.slowToHold = true
			s.Receive(encode(&pgproto3.Query{String: commitsItself}))
			if _, answered := await(200 * time.Millisecond); answered || w.rows[commitsItself] != 0 || len(w.exposed) != 1 {
				t.Fatalf("it has run, or has not asked: %v", w.exposed)
			}
			c.meanwhile(w, s)
			code, answered := await(9800 * time.Millisecond)
			if w.turn(1); !answered || code != c.code || w.rows[commitsItself] != c.rows || len(w.exposed) != c.open {
				t.Errorf("answered: %v, with %q; it ran %d times, and left %v", answered, code, w.rows[commitsItself], w.exposed)
			}
			w.checkAtRest()
		})
	}
}

func TestAStatementThatSendsWaitsForEveryCommitToWait(t *testing.T) {
	const sends = "copy t to program 'mail'"
	w := newSimulation(t, 1, 4)
	s, _ := w.connect()
	pass := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.now += time.Millisecond {
			w.turn(1)
		}
	}
	pass(time.Second)
	w.slowToHold = true
	s.Receive(encode(&pgproto3.Query{String: sends}))
	pass(200 * time.Millisecond)
	if asked := slices.Collect(maps.Keys(w.exposed)); s.w == nil || s.w.started || len(asked) != 1 || !asked[0].Sends {
		t.Fatalf("it has run, or has not asked: %v", asked)
	}
	w.slowToHold = false
	if pass(time.Second); len(w.exposed) != 0 {
		t.Errorf("it has left %v", w.exposed)
	}
}
