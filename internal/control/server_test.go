package control_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
	"holdfast/internal/control/pgservices"
	"holdfast/internal/testkit"
)

const (
	secret = "a secret of enough length"
	node   = "db1"
	epoch  = 7
)

// soloHost is an agent that always holds the lease of a primary without standbys.
type soloHost struct {
	*control.Server
	pg  *testkit.Postgres
	cfg control.ClientConfig

	mu      sync.Mutex
	state   control.State
	changed chan struct{}
	lease   time.Duration
}

func startSolo(t testing.TB, version, backends int, settings ...string) *soloHost {
	h := &soloHost{pg: testkit.StartPostgres(t, version, settings...), changed: make(chan struct{}), lease: 300 * time.Millisecond}
	identity, err := control.NewIdentity(secret)
	testkit.Must(t, err)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", identity.ServerTLS())
	testkit.Must(t, err)
	h.cfg = control.ClientConfig{Agents: []string{listener.Addr().String()}, Secret: secret}
	h.state = control.State{Epoch: epoch, Primary: node, Nodes: []control.Node{{Name: node, SQLAddr: h.pg.Addr, AgentAddr: h.cfg.Agents[0]}}}

	admin, err := pgx.ParseConfig(h.pg.URL("postgres"))
	testkit.Must(t, err)
	services := pgservices.New(admin)
	quiet := slog.DiscardHandler
	h.Server = control.NewServer(control.ServerConfig{Node: node, Host: h, Database: services, Backends: backends, Logger: slog.New(quiet)})
	server := control.NewHTTPServer(t.Context(), h.Server, slog.New(quiet))
	var running sync.WaitGroup
	running.Go(func() { h.Run(t.Context()) })
	running.Go(func() { _ = server.Serve(listener) })
	t.Cleanup(func() {
		server.Close()
		running.Wait()
		services.Close()
	})
	return h
}

func (h *soloHost) State() (control.State, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.state, h.changed
}

func (h *soloHost) Lease(uint64) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lease
}

func (h *soloHost) Status(context.Context) (control.Status, error) {
	return control.Status{Nodes: []control.NodeStatus{{Name: node, AgentAddr: h.cfg.Agents[0]}}}, nil
}

func (h *soloHost) change(f func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f()
	close(h.changed)
	h.changed = make(chan struct{})
}

func (h *soloHost) backend(t testing.TB) backend { return openBackend(t, h.pg.DSN, node, epoch) }

// outlasts tells whether a call is still waiting after a time in which it would easily have ended.
func outlasts(t *testing.T, call func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	return errors.Is(call(ctx), context.DeadlineExceeded)
}

func TestOnlyHoldersOfTheSecretAreServed(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	stranger, err := control.NewClient(control.ClientConfig{Agents: h.cfg.Agents, Secret: "another secret of enough length"})
	testkit.Must(t, err)
	if _, err := stranger.Status(t.Context()); !errors.Is(err, control.ErrWrongSecret) {
		t.Errorf("a client with another secret got %v", err)
	}
	// A client that takes the agent on trust and shows no certificate of its own.
	anonymous := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	if response, err := anonymous.Post("https://"+h.cfg.Agents[0]+control.PathPrefix+"status", "", nil); err == nil {
		response.Body.Close()
		t.Errorf("a client without the secret got %s", response.Status)
	}
}

func TestNothingIsAnsweredWithoutALease(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "p")
	frontier := p.dialFrontier(t)
	doubt := h.backend(t).doubt("x", frontier.ask(t))
	h.change(func() { h.lease = 0 })

	if f, err := frontier.try(); err != nil || f.Lease != 0 || f.Fresh != 0 {
		t.Errorf("the frontier is %+v, %v", f, err)
	}
	for name, call := range map[string]func(context.Context) error{
		"Resolve": func(ctx context.Context) error { _, err := p.Resolve(ctx, doubt); return err },
		"Role":    func(ctx context.Context) error { _, err := p.Role(ctx, "postgres", "app"); return err },
		"Catalog": func(ctx context.Context) error { _, _, err := p.Catalog(ctx, "app", 0); return err },
	} {
		if !outlasts(t, call) {
			t.Errorf("%s did not wait for a primary", name)
		}
	}
	if status, err := p.Status(t.Context()); err != nil || status.Serving {
		t.Errorf("the status is %+v, %v", status, err)
	}
}

func TestPipelinedFrontierRequestsEachGetAReply(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	frontier := startStandIn(t, h.cfg, "p").dialFrontier(t)
	const requests = 1000
	var out, in []byte
	for range requests {
		out = control.AppendFrontierRequest(out, 0)
	}
	_, err := frontier.Write(out)
	testkit.Must(t, err)
	for replies := 0; replies < requests; {
		var f control.Frontier
		n, err := control.ParseFrontier(in, &f)
		testkit.Must(t, err)
		if n == 0 {
			n, err = frontier.Read(frontier.buf[:])
			testkit.Must(t, err)
			in = append(in, frontier.buf[:n]...)
			continue
		}
		if in, replies = in[n:], replies+1; f.Epoch != epoch || f.Fresh == 0 {
			t.Fatalf("reply %d is %+v", replies, f)
		}
	}
}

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
		verdicts := resolveAll(t, p, []control.Doubt{committed.doubt("committed", from), unmarked.doubt("unmarked", from), successor})
		if fmt.Sprint(verdicts) != "[{true 7} {false 7} {false 7}]" {
			t.Errorf("the verdicts are %v", verdicts)
		}
		if unmarked.commitMarked(t.Context(), "late") == nil {
			t.Error("a backend could still commit after its verdict")
		}

		// One that holds its guard, and whose COMMIT is held up on the way.
		marked.mark(t, "marked")
		if v := resolveAll(t, p, []control.Doubt{marked.doubt("marked", from)})[0]; v.Committed {
			t.Error("a marker without a commit was taken for one")
		}
		if _, err := marked.Exec(t.Context(), "commit"); err == nil {
			t.Error("a COMMIT that came after its verdict succeeded")
		}

		for _, database := range []string{"app", "postgres"} {
			if count(t, testkit.Connect(t, h.pg.URL(database)), "select count(*) from pg_proc where proname ~ 'pg_get_wal_rec.*info'") != 0 {
				t.Errorf("pg_walinspect was left in %s", database)
			}
		}
		observer.run(t, "select") // it only had the PID of an earlier process
	})
}

func TestLostLogGivesNoVerdictAndSpoilsNoOther(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p := startStandIn(t, h.cfg, "p")
		frontier, old, recent := p.dialFrontier(t), h.backend(t), h.backend(t)
		// The user's own copy of the extension must do as well.
		_, err := testkit.Connect(t, h.pg.URL("postgres")).Exec(t.Context(), `create schema "Odd ""name"; create extension pg_walinspect schema "Odd ""name"`)
		testkit.Must(t, err)
		old.run(t, "create table t (token text)")
		lost := old.doubt("old", frontier.ask(t))
		testkit.Must(t, old.commitMarked(t.Context(), "old"))
		for range 3 {
			old.run(t, "select pg_switch_wal(); checkpoint")
		}
		kept := recent.doubt("recent", frontier.ask(t))
		testkit.Must(t, recent.commitMarked(t.Context(), "recent"))

		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				if v, err := p.Resolve(t.Context(), lost); !errors.Is(err, control.ErrNoEvidence) {
					t.Errorf("without its log, a commit got %+v, %v", v, err)
				}
			})
			calls.Go(func() {
				if v, err := p.Resolve(t.Context(), kept); err != nil || !v.Committed {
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
		testkit.Must(t, b.commitMarked(t.Context(), "x"))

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
	testkit.Must(t, p.BroadcastCancel(t.Context(), key))
	if a, b := <-p.cancels, <-other.cancels; a != key || b != key {
		t.Errorf("the proxies got %v and %v", a, b)
	}

	sleeper, observer := h.backend(t), h.backend(t)
	ended := make(chan error)
	go func() { ended <- sleeper.PgConn().Exec(t.Context(), "select pg_sleep(600)").Close() }()
	testkit.Eventually(t, "the statement runs", func() error {
		return observer.QueryRow(t.Context(), "select from pg_stat_activity where wait_event = 'PgSleep'").Scan()
	})
	testkit.Must(t, p.Cancel(t.Context(), sleeper.id))
	if err := <-ended; err == nil || sleeper.IsClosed() {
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
		go func() { ended <- second.PgConn().Exec(t.Context(), "commit").Close() }()
		testkit.Eventually(t, "the commit waits", func() error {
			return observer.QueryRow(t.Context(), "select from pg_stat_activity where wait_event_type = 'Lock'").Scan()
		})
		testkit.Must(t, p.Cancel(t.Context(), second.id))
		if err := <-ended; err == nil || second.IsClosed() {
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
			_, _ = b.Exec(t.Context(), "commit") // the table tells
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

func TestRolesAreLive(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
		role := func(user, database string) control.Role {
			r, err := p.Role(t.Context(), user, database)
			testkit.Must(t, err)
			return r
		}
		admin.run(t, `create role staff; create role crew in role staff; create role "Zoë'" login password 'x' in role crew`)
		last := role("Zoë'", "app")
		if !last.CanLogin || !last.CanConnect || last.Superuser || last.Expired || len(last.MemberOf) != 3 {
			t.Fatalf("the role is %+v", last)
		}
		for _, step := range []struct {
			sql string
			ok  func(control.Role) bool
		}{
			{`alter role "Zoë'" password 'y'`, func(r control.Role) bool { return r.Password != last.Password && r.Profile == last.Profile }},
			{`alter role "Zoë'" set work_mem = '5MB'`, func(r control.Role) bool { return r.Profile != last.Profile }},
			{`alter database app set work_mem = '6MB'`, func(r control.Role) bool { return r.Profile != last.Profile }},
			{`alter role all set work_mem = '7MB'`, func(r control.Role) bool { return r.Profile != last.Profile }},
			{`alter role "Zoë'" valid until '2001-01-01'`, func(r control.Role) bool { return r.Expired }},
			{`alter database app connection limit 0`, func(r control.Role) bool { return !r.CanConnect }},
			{`alter database app connection limit -1; revoke connect on database app from public`, func(r control.Role) bool { return !r.CanConnect }},
			{`alter role "Zoë'" nologin`, func(r control.Role) bool { return r.Exists && !r.CanLogin }},
			{`drop role "Zoë'"`, func(r control.Role) bool { return !r.Exists && r.DatabaseExists }},
		} {
			admin.run(t, step.sql)
			r := role("Zoë'", "app")
			if !step.ok(r) {
				t.Errorf("after %s the role is %+v", step.sql, r)
			}
			last = r
		}

		// In a storm each caller gets its own answer, whatever names the others bring.
		var storm sync.WaitGroup
		for i := range 600 {
			storm.Go(func() {
				user, database := []string{"postgres", "nobody", "\xff", "a\x00b", "staff"}[i%5], []string{"app", "", "\xfe"}[i%3]
				r, err := p.Role(t.Context(), user, database)
				if err != nil || r.Superuser != (i%5 == 0) || r.Exists != (i%5 == 0 || i%5 == 4) || r.DatabaseExists != (i%3 == 0) {
					t.Errorf("%q in %q is %+v, %v", user, database, r, err)
				}
			})
		}
		storm.Wait()
	})
}

func TestASchemaChangeThroughNoProxyIsNoticed(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
		catalog := func(have uint64) ([]byte, uint64) {
			snapshot, version, err := p.Catalog(t.Context(), "app", have)
			testkit.Must(t, err)
			return snapshot, version
		}
		snapshot, first := catalog(0)
		if again, same := catalog(first); len(snapshot) == 0 || again != nil || same != first {
			t.Fatalf("an unchanged catalog was sent again, or never")
		}
		frontier := p.dialFrontier(t)
		before := frontier.ask(t).Catalog
		admin.run(t, "create unlogged table u (a int)")
		frontier.await(t, "the catalog value changes", func(f control.Frontier) bool { return f.Catalog != before })
		snapshot, second := catalog(first)
		if snapshot == nil || second == first {
			t.Fatal("the change is not in the snapshot")
		}

		// One that was under way, behind a later transaction, at the last look.
		admin.run(t, "begin; create unlogged table v (a int)")
		h.backend(t).run(t, "select pg_current_xact_id()")
		catalog(second)
		admin.run(t, "commit")
		if snapshot, second = catalog(second); snapshot == nil {
			t.Fatal("the second change is not in the snapshot")
		}

		h.change(func() { h.state.Epoch++ })
		p.await(t, "the epoch changes", func(v control.View) bool { return v.Epoch > epoch })
		if snapshot, same := catalog(second); snapshot != nil || same != second {
			t.Error("the version did not outlast the epoch")
		}
		if snapshot, same := catalog(0); snapshot == nil || same != second {
			t.Error("the new epoch gives another version of the same catalog")
		}
	})
}

func TestAWatchedDatabaseCanBeCopiedRenamedAndDropped(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
	admin.run(t, "create database a")
	for _, step := range [][2]string{{"a", "create database b template a"}, {"b", "alter database b rename to c"}, {"c", "drop database c"}} {
		_, _, err := p.Catalog(t.Context(), step[0], 0)
		testkit.Must(t, err)
		admin.run(t, step[1]) // it fails if a session stays for five seconds
	}
	if _, _, err := p.Catalog(t.Context(), "c", 0); !errors.Is(err, control.ErrNoDatabase) {
		t.Errorf("a dropped database gave %v", err)
	}
}

func TestCatalogChangedWaitsForEveryLease(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "p")
	frontier := p.dialFrontier(t)
	frontier.quoted = frontier.ask(t).Catalog
	testkit.Must(t, p.CatalogChanged(testkit.Context(t))) // once the silent proxy's lease has run out

	h.change(func() { h.lease = time.Hour })
	frontier.quoted = frontier.ask(t).Catalog
	done, ctx := make(chan error, 1), testkit.Context(t)
	go func() { done <- p.CatalogChanged(ctx) }()
	told := frontier.await(t, "the value changes", func(f control.Frontier) bool { return f.Catalog != frontier.quoted })
	select {
	case err := <-done:
		t.Fatalf("it returned %v before the proxy quoted the new value", err)
	case <-time.After(200 * time.Millisecond):
	}
	frontier.quoted = told.Catalog
	frontier.ask(t)
	testkit.Must(t, <-done)
}

func TestALostProxysShareMovesOnlyOnceItsBackendsAreGone(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 3)
	lost, observer := startStandIn(t, h.cfg, "lost"), h.backend(t)
	lost.await(t, "it has the whole budget", func(v control.View) bool { return v.Share == 3 })
	var held []control.Backend
	for range 3 {
		b := openBackend(t, h.pg.DSN+"?application_name=lost", node, epoch)
		b.run(t, "begin")
		held = append(held, b.id)
	}
	lost.update(func(u *control.Usage) { u.Held, u.Wanted, u.Backends = 3, 3, held })
	testkit.Eventually(t, "the agent knows", func() error {
		if status, err := lost.Status(t.Context()); err != nil || status.Proxies[0].Held != 3 {
			return fmt.Errorf("the status is %+v, %w", status, err)
		}
		return nil
	})
	lost.stop()

	heir := startStandIn(t, h.cfg, "heir")
	heir.update(func(u *control.Usage) { u.Wanted = 3 })
	heir.await(t, "the share moves", func(v control.View) bool { return v.Share > 0 })
	if n := count(t, observer.Conn, "select count(*) from pg_stat_activity where application_name = 'lost'"); n != 0 {
		t.Errorf("the lost proxy still has %d backends", n)
	}
}

func TestAShareLapsesWithoutAKeeperAndReturnsWithOne(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "p")
	p.await(t, "it has the budget", func(v control.View) bool { return v.Share == 10 })
	h.change(func() { h.state.Epoch, h.state.Primary = epoch+1, "elsewhere" })
	p.await(t, "the share lapses", func(v control.View) bool { return v.Share == 0 })
	h.change(func() { h.state.Epoch, h.state.Primary = epoch+2, node })
	p.await(t, "the share is back", func(v control.View) bool { return v.Share == 10 })
	h.SetBackends(4)
	p.await(t, "the new budget applies", func(v control.View) bool { return v.Share == 4 })
}

func TestADrainWaitsForEveryProxyEachTime(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	proxies := []*standIn{startStandIn(t, h.cfg, "a"), startStandIn(t, h.cfg, "b")}
	for range 2 {
		h.change(func() { h.state.Draining = true })
		for _, p := range proxies {
			p.await(t, "the drain is announced", func(v control.View) bool { return v.Draining })
			if !outlasts(t, h.WaitDrained) {
				t.Fatal("the drain did not wait for a busy proxy")
			}
			p.update(func(u *control.Usage) { u.Drained = epoch })
		}
		testkit.Must(t, h.WaitDrained(testkit.Context(t)))
		h.change(func() { h.state.Draining = false })
		for _, p := range proxies {
			p.await(t, "the drain is called off", func(v control.View) bool { return !v.Draining })
			p.update(func(u *control.Usage) { u.Drained = 0 })
		}
	}
}
