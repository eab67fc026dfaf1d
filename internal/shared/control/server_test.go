package control_test

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/tools/testkit"
)

const (
	secret = "a secret of enough length"
	node   = "db1"
	epoch  = 7
)

// soloHost is an agent that always holds the lease of a primary without standbys.
type soloHost struct {
	*server.Server
	pg  *testkit.Postgres
	cfg control.ClientConfig

	before atomic.Pointer[func(*http.Request)] // the agent reads a request

	mu      sync.Mutex
	state   server.State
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
	h.state = server.State{Epoch: epoch, Primary: node, Nodes: []control.Node{{Name: node, SQLAddr: h.pg.Addr, AgentAddr: h.cfg.Agents[0]}}}

	admin, err := pgx.ParseConfig(h.pg.URL("postgres"))
	testkit.Must(t, err)
	services := pgservices.New(admin)
	quiet := slog.DiscardHandler
	h.Server = server.New(server.Config{
		Node: node, Host: h, Database: services, Backends: backends, Logger: slog.New(quiet), ModeFile: filepath.Join(t.TempDir(), "mode"),
	})
	web := server.NewHTTPServer(t.Context(), h, slog.New(quiet))
	var running sync.WaitGroup
	running.Go(func() { h.Run(t.Context()) })
	running.Go(func() { _ = web.Serve(listener) })
	t.Cleanup(func() {
		web.Close()
		running.Wait()
		services.Close()
	})
	return h
}

func (h *soloHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if before := h.before.Load(); before != nil {
		(*before)(r)
	}
	h.Server.ServeHTTP(w, r)
}

func (h *soloHost) State() (server.State, <-chan struct{}) {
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
	stranger, err := client.New(control.ClientConfig{Agents: h.cfg.Agents, Secret: "another secret of enough length"})
	testkit.Must(t, err)
	if _, err := stranger.Status(testkit.Context(t)); !errors.Is(err, control.ErrWrongSecret) {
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
		"Catalog": func(ctx context.Context) error { _, err := p.Catalog(ctx, "app", nil); return err },
	} {
		if !outlasts(t, call) {
			t.Errorf("%s did not wait for a primary", name)
		}
	}
	if status, err := p.Status(testkit.Context(t)); err != nil || status.Serving {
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
		out = control.AppendFrontierRequest(out, control.FrontierRequest{})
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

func TestRolesAreLive(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, admin := startStandIn(t, h.cfg, "p"), h.backend(t)
		role := func(user, database string) control.Role {
			r, err := p.Role(testkit.Context(t), user, database)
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
			{`alter role "Zoë'" set session_preload_libraries = login_hook`, func(r control.Role) bool { return r.Outset.LoginTrigger && !last.Outset.LoginTrigger }},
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
				r, err := p.Role(testkit.Context(t), user, database)
				if err != nil || r.Superuser != (i%5 == 0) || r.Exists != (i%5 == 0 || i%5 == 4) || r.DatabaseExists != (i%3 == 0) {
					t.Errorf("%q in %q is %+v, %v", user, database, r, err)
				}
			})
		}
		storm.Wait()
	})
}
