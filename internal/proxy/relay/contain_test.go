package relay

import (
	"bytes"
	"runtime"
	"strings"
	"testing"
	"weak"

	"holdfast/internal/proxy/relay/failure"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAPanicEndsOnlyItsSession(t *testing.T) {
	for name, spoil := range map[string]func(*Session){
		"in a request": func(s *Session) { s.backend.link.(*pipe).watch = panicOnce() },
		"in a reply":   func(s *Session) { s.client.Link().(*pipe).watch = panicOnce() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 4)
			w.panicsMeant = 1
			victim, other := w.newClient(), w.newClient()
			victim.query("begin; insert into t values (1)")
			other.query("begin; insert into t values (2)")

			spoil(victim.s)
			w.want("the victim's answer", victim.query("insert into t values (3)"), failure.CodeOutcomeUnknown)
			if !victim.link.eof || !bytes.Contains(victim.link.out, []byte("XX000")) || !strings.Contains(w.errorLog.String(), "contain_test.go") {
				t.Errorf("the victim got %q, and the log has %s", victim.link.out, &w.errorLog)
			}

			w.want("the other's COMMIT", other.query("commit"), "")
			w.want("rows", len(w.rows), 1)
			w.checkAtRest()
		})
	}
}

func panicOnce() func([]byte) {
	done := false
	return func([]byte) {
		if !done {
			done = true
			panic("a broken rule")
		}
	}
}

func TestTheHeaviestSessionGoesFirstWhenMemoryRunsOut(t *testing.T) {
	w := newSimulation(t, 1, 4)
	heavy, light := w.newClient(), w.newClient()
	heavy.s.Receive(encode(&pgproto3.Parse{Name: "big", Query: readCount + strings.Repeat(" ", 100<<10)}, &pgproto3.Sync{}))
	w.want("the Parse", heavy.answer(), "")
	w.relay.Collected(w.relay.cfg.MaxMemory*5/8 + 50<<10)
	if !heavy.link.eof || !bytes.Contains(heavy.link.out, []byte(failure.CodeLimit)) || light.query(readCount) != "" {
		t.Errorf("the heavy session got %q, and the light one %q", heavy.link.out, light.link.out)
	}
	if _, link := w.connect(); !link.eof {
		t.Error("a login was let in")
	}
	w.relay.Collected(0)
	w.want("a later session's read", w.newClient().query(readCount), "")
}

// A collection that was under way still finds the memory of a session that has just been ended.
func TestOneHeavySessionCostsOthersNeitherTheirLoginsNorTheirSessions(t *testing.T) {
	for _, eighths := range []int{3, 5} {
		w := newSimulation(t, 1, 4)
		w.relay.cfg.MaxMemory = 1 << 20
		heavy, light := w.newClient(), w.newClient()
		heavy.s.Receive(encode(&pgproto3.Parse{Name: "big", Query: readCount + strings.Repeat(" ", 400<<10)}, &pgproto3.Sync{}))
		w.want("the Parse", heavy.answer(), "")
		for range 2 {
			w.relay.Collected(w.relay.cfg.MaxMemory*eighths/8 + 50<<10)
			if !heavy.link.eof || !bytes.Contains(heavy.link.out, []byte(failure.CodeLimit)) {
				t.Errorf("the heavy session got %q", heavy.link.out)
			}
			w.want("the light session's read", light.query(readCount), "")
			w.want("a later session's read", w.newClient().query(readCount), "")
		}
	}
}

func TestABackendKeepsNothingAliveOfASessionThatHasEnded(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c := w.newClient()
	c.s.Receive(encode(&pgproto3.Parse{Name: "big", Query: readCount + strings.Repeat(" ", 400<<10)}, &pgproto3.Sync{}))
	w.want("the Parse", c.answer(), "")
	w.want("a read", c.query(readCount), "")
	statement := weak.Make(c.s.statements.Get([]byte("big")))
	c.s.Closed()
	if runtime.GC(); statement.Value() != nil {
		t.Error("its statement is still in memory")
	}
	runtime.KeepAlive(w)
	runtime.KeepAlive(c)
}
