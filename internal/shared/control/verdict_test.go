package control_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
)

func TestADoubtOnALivePrimaryFencesItsBackend(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p := startStandIn(t, h.cfg, "p")
		observer := h.backend(t)
		observer.run(t, "create table t (token text)")
		from := p.dialFrontier(t).ask(t)

		committed, unmarked, marked := h.backend(t), h.backend(t), h.backend(t)
		committed.mark(t, "committed")
		committed.run(t, "commit")
		unmarked.run(t, "begin; insert into t values ('unmarked')")
		successor := observer.doubt("", from)
		successor.Backend.Started -= time.Hour.Microseconds()
		steppedBack := observer.doubt("", from) // of an earlier process too, before the clock stepped back
		steppedBack.Backend.Started += time.Hour.Microseconds()
		verdicts := resolveAll(t, p, []control.Doubt{committed.doubt("committed", from), unmarked.doubt("unmarked", from), successor, steppedBack})
		if !slices.Equal(verdicts, []control.Verdict{{Committed: true, Epoch: epoch}, {Epoch: epoch}, {Epoch: epoch}, {Epoch: epoch}}) {
			t.Errorf("the verdicts are %v", verdicts)
		}
		if unmarked.commitMarked(testkit.Context(t), "late") == nil {
			t.Error("a backend could still commit after its verdict")
		}

		// One that holds its guard, and whose COMMIT is held up on the way.
		marked.mark(t, "marked")
		if v := resolveAll(t, p, []control.Doubt{marked.doubt("marked", from)})[0]; v.Committed {
			t.Error("a marker without a commit was taken for one")
		}
		if _, err := marked.Exec(testkit.Context(t), "commit"); err == nil {
			t.Error("a COMMIT that came after its verdict succeeded")
		}

		// Once the scanner is known, a scan does not wait for whoever holds the extension's name.
		holder := testkit.Connect(t, h.pg.URL("postgres"))
		_, err := holder.Exec(testkit.Context(t), "begin; create extension pg_walinspect")
		testkit.Must(t, err)
		resolveAll(t, p, []control.Doubt{committed.doubt("committed", from)})

		for _, database := range []string{"app", "postgres"} {
			if count(t, testkit.Connect(t, h.pg.URL(database)), "select count(*) from pg_proc where proname ~ 'wal_records'") != 0 {
				t.Errorf("pg_walinspect was left in %s", database)
			}
		}
		observer.run(t, "select") // it only had the PID of an earlier process
	})
}

func TestThousandsOfDoubtsEachGetTheirOwnVerdict(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "p")
	b, from := h.backend(t), p.dialFrontier(t).ask(t)
	const commits = 3000
	b.run(t, fmt.Sprintf(`do $$ begin for i in 0..%d loop
		perform pg_logical_emit_message(true, 'holdfast', concat(i, ' ', pg_current_xact_id()));
		if i %% 3 = 0 then rollback; else commit; end if; end loop; end $$`, commits-1))
	doubts := make([]control.Doubt, commits+1000)
	for i := range doubts {
		doubts[i] = b.doubt(strconv.Itoa(i), from)
		doubts[i].Finished = true
	}
	for i, v := range resolveAll(t, p, doubts) {
		if v.Committed != (i < commits && i%3 != 0) {
			t.Fatalf("doubt %d got %+v", i, v)
		}
	}
	b.run(t, "select 1") // it was not fenced
}

func TestLostLogGivesNoVerdictAndSpoilsNoOther(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p := startStandIn(t, h.cfg, "p")
		frontier, old, recent := p.dialFrontier(t), h.backend(t), h.backend(t)
		// The user's own copy of the extension must do as well.
		_, err := testkit.Connect(t, h.pg.URL("postgres")).Exec(testkit.Context(t), `create schema "Odd ""name"; create extension pg_walinspect schema "Odd ""name"`)
		testkit.Must(t, err)
		old.run(t, "create table t (token text)")
		lost := old.doubt("old", frontier.ask(t))
		testkit.Must(t, old.commitMarked(testkit.Context(t), "old"))
		for range 3 {
			old.run(t, "select pg_switch_wal(); checkpoint")
		}
		kept := recent.doubt("recent", frontier.ask(t))
		testkit.Must(t, recent.commitMarked(testkit.Context(t), "recent"))

		var calls sync.WaitGroup
		for i := range 16 {
			lost, kept := lost, kept
			lost.Finished, kept.Finished = i >= 8, i >= 8 // those travel together
			calls.Go(func() {
				if v, err := p.Resolve(testkit.Context(t), lost); !errors.Is(err, control.ErrNoEvidence) {
					t.Errorf("without its log, a commit got %+v, %v", v, err)
				}
			})
			calls.Go(func() {
				if v, err := p.Resolve(testkit.Context(t), kept); err != nil || !v.Committed {
					t.Errorf("with its log, a commit got %+v, %v", v, err)
				}
			})
		}
		calls.Wait()
	})
}

// What a standby has flushed need not be the end of a record.
func TestASearchMayStartAtAnyByte(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10, "wal_keep_size=1GB")
		p, b := startStandIn(t, h.cfg, "p"), h.backend(t)
		frontier := p.dialFrontier(t)
		b.run(t, "create table t (token text); select pg_switch_wal()")
		start := frontier.ask(t).Safe
		b.run(t, "select pg_logical_emit_message(true, 'other', repeat('x', 200000)), pg_switch_wal()")
		end := frontier.ask(t)
		testkit.Must(t, b.commitMarked(testkit.Context(t), "x"))

		const page = 8192
		for _, from := range []control.LSN{start, start + 3, start + page, start + 5*page + 8, end.Safe - 20*page, end.Safe - 8, end.Safe} {
			d := b.doubt("x", end)
			if d.From.LSN = from; !resolveAll(t, p, []control.Doubt{d})[0].Committed {
				t.Errorf("a search from %s missed the commit", from)
			}
		}
		// A record that an earlier primary had only begun to send.
		torn := control.Doubt{Backend: control.Backend{Node: "dead", Epoch: epoch - 1}, Token: "y", From: control.Position{Epoch: epoch - 1, LSN: end.Safe + 100*page}}
		if resolveAll(t, p, []control.Doubt{torn})[0].Committed {
			t.Error("a commit beyond the fork was found")
		}
	})
}

func TestCancel(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p, other := startStandIn(t, h.cfg, "p"), startStandIn(t, h.cfg, "other")
	key := control.CancelKey{PID: 1, Secret: 2}
	for range cap(other.cancels) { // so that it cannot act on the next one yet
		other.cancels <- passedCancel{}
	}
	broadcast := make(chan error, 1)
	began := time.Now()
	go func() { broadcast <- p.BroadcastCancel(testkit.Context(t), key) }()
	if testkit.Must(t, testkit.Receive(t, broadcast)); time.Since(began) < 400*time.Millisecond {
		t.Error("the request ended without waiting for a proxy to act on it")
	}
	testkit.Must(t, p.BroadcastCancel(testkit.Context(t), key)) // the other reads this one only after its request has ended
	closed := time.Now()
	for range cap(other.cancels) {
		<-other.cancels
	}
	if a, b := testkit.Receive(t, p.cancels), testkit.Receive(t, other.cancels); a.key != key || b.key != key {
		t.Errorf("the proxies got %v and %v", a, b)
	}
	if late := testkit.Receive(t, other.cancels); late.by.After(closed) {
		t.Errorf("a late cancel may hit what began up to %v after its request had ended", late.by.Sub(closed))
	}

	sleeper, observer := h.backend(t), h.backend(t)
	ended := make(chan error)
	go func() { ended <- sleeper.PgConn().Exec(testkit.Context(t), "select pg_sleep(600)").Close() }()
	testkit.Eventually(t, "the statement runs", func() error {
		return observer.QueryRow(testkit.Context(t), "select from pg_stat_activity where wait_event = 'PgSleep'").Scan()
	})
	testkit.Must(t, p.Cancel(testkit.Context(t), sleeper.id))
	if err := testkit.Receive(t, ended); err == nil || sleeper.IsClosed() {
		t.Errorf("the statement ended with %v", err)
	}
}

func TestACommitThatWaitsForALockCanBeCancelled(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, first, second, observer := startStandIn(t, h.cfg, "p"), h.backend(t), h.backend(t), h.backend(t)
		first.run(t, "create table t (token text unique deferrable initially deferred)")
		first.run(t, "begin; insert into t values ('x')")
		second.mark(t, "x")
		ended := make(chan error)
		go func() { ended <- second.PgConn().Exec(testkit.Context(t), "commit").Close() }()
		testkit.Eventually(t, "the commit waits", func() error {
			return observer.QueryRow(testkit.Context(t), "select from pg_stat_activity where wait_event_type = 'Lock'").Scan()
		})
		testkit.Must(t, p.Cancel(testkit.Context(t), second.id))
		if err := testkit.Receive(t, ended); err == nil || second.IsClosed() {
			t.Errorf("the commit ended with %v", err)
		}
	})
}

// The COMMIT is sent at about the time of the fence, so that each wins sometimes.
func TestAFenceThatRacesTheCommitGivesTheRightVerdict(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 18, 10)
	p, observer := startStandIn(t, h.cfg, "p"), h.backend(t)
	observer.run(t, "create table t (token text)")
	from := p.dialFrontier(t).ask(t)
	delay := 10 * time.Millisecond
	for i := range 60 {
		b, token := h.backend(t), fmt.Sprint("race", i)
		b.mark(t, token)
		var commit sync.WaitGroup
		commit.Go(func() {
			time.Sleep(delay)
			_, _ = b.Exec(testkit.Context(t), "commit") // the table tells
		})
		v := resolveAll(t, p, []control.Doubt{b.doubt(token, from)})[0]
		commit.Wait()
		if rows := count(t, observer.Conn, "select count(*) from t where token = $1", token); v.Committed != (rows == 1) {
			t.Fatalf("%s has %d rows, but the verdict is %+v", token, rows, v)
		}
		if delay -= delay / 8; v.Committed {
			delay += delay / 3
		}
	}
}

// Any role may write a logical message, and take any advisory lock in the agent's database.
func TestAStrangerCannotSpoilOrBlockAVerdict(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p := startStandIn(t, h.cfg, "p")
		b, from := h.backend(t), p.dialFrontier(t).ask(t)
		b.run(t, "create table t (token text)")
		testkit.Must(t, b.commitMarked(testkit.Context(t), "kept"))
		doubt := b.doubt("kept", from)
		doubt.Finished = true
		resolveAll(t, p, []control.Doubt{doubt}) // so that the agent has its connections

		_, err := testkit.Connect(t, h.pg.URL("postgres")).Exec(testkit.Context(t), `
			select pg_logical_emit_message(true, 'holdfast"; payload (1 bytes): z', '');
			select pg_advisory_lock(`+probe.GuardClass+`, pid) from pg_stat_activity`)
		testkit.Must(t, err)
		if v := resolveAll(t, p, []control.Doubt{doubt})[0]; !v.Committed {
			t.Errorf("the verdict is %+v", v)
		}
	})
}

func TestACommitDoesNotWaitForAPreparedTransactionThatHoldsItsGuard(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10, "max_prepared_transactions=1")
		b, squatter := h.backend(t), h.backend(t)
		b.run(t, "create table t (token text)")
		squatter.run(t, "begin; select pg_advisory_xact_lock("+probe.GuardClass+", pid) from pg_stat_activity; prepare transaction 'kept'")
		var ended *pgconn.PgError
		if err := b.commitMarked(testkit.Context(t), "lost"); !errors.As(err, &ended) || ended.Code != "57P01" {
			t.Fatalf("the commit got %v", err)
		}
		testkit.Must(t, h.backend(t).commitMarked(testkit.Context(t), "kept"))
		squatter.run(t, "commit prepared 'kept'")
	})
}

func TestWhoeverHoldsAnothersGuardIsEnded(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		b, squatter := h.backend(t), h.backend(t)
		b.run(t, "create table t (token text)")
		squatter.run(t, "select pg_advisory_lock("+probe.GuardClass+", pid) from pg_stat_activity")
		testkit.Must(t, b.commitMarked(testkit.Context(t), "kept"))
	})
}
