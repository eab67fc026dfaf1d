package control_test

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/tools/testkit"
)

// openRoleStream runs a stream on a loop, as a proxy does, and returns a way to ask it.
func openRoleStream(t *testing.T, p *standIn) func(user, database string) *control.Role {
	loop, err := netloop.New()
	testkit.Must(t, err)
	conn, err := p.DialRoles(testkit.Context(t), netloop.Dial)
	testkit.Must(t, err)
	var stream client.RoleStream
	link, err := loop.Adopt(conn, &stream)
	testkit.Must(t, err)
	stream.Connected(link)
	start := time.Now()
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	go func() { _ = loop.Run(ctx, func() time.Duration { return stream.Turn(time.Since(start)) }) }()
	return func(user, database string) *control.Role {
		answer := make(chan *control.Role, 1)
		loop.Post(func() {
			stream.Ask(control.Login{User: user, Database: database}, func(r *control.Role) { answer <- r })
		})
		return testkit.Receive(t, answer)
	}
}

// The password is a counter, so each answer shows when it was read.
func TestLoginsShareOnlyLookupsThatBeganAfterThem(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	ask, admin := openRoleStream(t, startStandIn(t, h.cfg, "p")), h.backend(t)
	admin.run(t, fmt.Sprintf("create role alice password 'md5%032d'", 0))
	var stored atomic.Int64
	var clients sync.WaitGroup
	const changes = 200
	for i := range 32 {
		clients.Go(func() {
			user, database := []string{"alice", "alice", "\xff", "a\x00b\n"}[i%4], []string{"app", "", "\xfe"}[i%3]
			for before := int64(0); before < changes; {
				before = stored.Load()
				r := ask(user, database)
				if r == nil || r.Exists != (user == "alice") || r.DatabaseExists != (database == "app") {
					t.Errorf("%q in %q is %+v", user, database, r)
					return
				}
				if !r.Exists {
					continue
				}
				if got, _ := strconv.ParseInt(r.Password[len("md5"):], 10, 64); got < before {
					t.Errorf("a login that began after password %d was given password %d", before, got)
				}
			}
		})
	}
	for n := range int64(changes) {
		admin.run(t, fmt.Sprintf("alter role alice password 'md5%032d'", n+1))
		stored.Store(n + 1)
	}
	clients.Wait()
}

func TestARoleStreamSaysNothingWithoutALease(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	ask := openRoleStream(t, startStandIn(t, h.cfg, "p"))
	if r := ask("postgres", "app"); r == nil || !r.Superuser {
		t.Fatalf("the role is %+v", r)
	}
	h.change(func() { h.lease = 0 })
	for range 2 { // the second time, there is no connection
		if r := ask("postgres", "app"); r != nil {
			t.Errorf("the role is %+v", r)
		}
	}
}

// silentAgent takes requests and never answers.
type silentAgent struct {
	requests int
	aborted  bool
}

func (a *silentAgent) Write([]byte) { a.requests++ }
func (a *silentAgent) Abort()       { a.aborted = true }

func TestARoleStreamGivesUpOnASilentAgent(t *testing.T) {
	var stream client.RoleStream
	var agent silentAgent
	stream.Connected(&agent)
	unanswered := 0
	now := time.Minute
	for ; !agent.aborted && now < 2*time.Minute; now += 100 * time.Millisecond {
		unanswered++
		stream.Ask(control.Login{User: "alice", Database: "app"}, func(r *control.Role) {
			if r == nil {
				unanswered--
			}
		})
		stream.Turn(now)
	}
	if stream.Closed(); agent.requests != 1 || unanswered != 0 || now > time.Minute+2*time.Second {
		t.Errorf("after %v and %d requests, %d logins still wait", now-time.Minute, agent.requests, unanswered)
	}
}

func TestOnlyLoginsThatComeInCrowdsWaitForOthers(t *testing.T) {
	for _, c := range []struct {
		crowd int
		wait  time.Duration
	}{{1, 0}, {3, 500 * time.Microsecond}, {1000, 2 * time.Millisecond}} {
		var stream client.RoleStream
		var agent silentAgent
		stream.Connected(&agent)
		ask := func() { stream.Ask(control.Login{User: "alice", Database: "app"}, func(*control.Role) {}) }
		for range c.crowd {
			ask()
		}
		stream.Turn(time.Minute)
		stream.Receive([]byte("[{}]\n"))
		ask()
		if left := stream.Turn(time.Minute); c.wait > 0 && (left != c.wait || agent.requests != 1) {
			t.Errorf("after a round of %d, the next waits %v, and %d have been sent", c.crowd, left, agent.requests)
		}
		if c.wait > 0 {
			stream.Turn(time.Minute + c.wait)
		}
		if agent.requests != 2 {
			t.Errorf("%v after a round of %d, the next has not been sent", c.wait, c.crowd)
		}
	}
}

func TestAKeptLookupMissesNoChange(t *testing.T) {
	t.Parallel()
	for _, version := range testkit.Versions {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			h := startSolo(t, version, 10)
			ask, admin := openRoleStream(t, startStandIn(t, h.cfg, "p")), h.backend(t)
			admin.run(t, "create role alice login; create role staff")
			alice := func() *control.Role {
				r := ask("alice", "app")
				if r == nil {
					t.Fatal("the stream has no answer")
				}
				return r
			}
			kept := func() error {
				alice()
				return admin.QueryRow(testkit.Context(t), "select from pg_stat_activity where query like 'select concat_ws(%'").Scan()
			}
			for _, c := range []struct {
				change string
				shows  func(*control.Role) bool
			}{
				{"alter role alice nologin", func(r *control.Role) bool { return !r.CanLogin }},
				{"revoke connect on database app from public", func(r *control.Role) bool { return !r.CanConnect }},
				{"grant staff to alice", func(r *control.Role) bool { return len(r.MemberOf) == 2 }},
				{"grant connect on database app to staff", func(r *control.Role) bool { return r.CanConnect }},
				{"alter role alice set work_mem = 1000", func(r *control.Role) bool { return len(r.Outset.Defaults) == 1 }},
				{"alter database app connection limit 7", func(r *control.Role) bool { return r.Limits.Database == 7 }},
				{"alter role alice valid until '2001-01-01'", func(r *control.Role) bool { return r.Expired }},
				{"alter role alice rename to bob", func(r *control.Role) bool { return !r.Exists }},
				{"alter role bob rename to alice", func(r *control.Role) bool { return r.Exists }},
			} {
				testkit.Eventually(t, "a lookup that is answered from the last", kept)
				if admin.run(t, c.change); !c.shows(alice()) {
					t.Errorf("the first lookup after %q does not show it", c.change)
				}
			}
			admin.run(t, "do $$ begin execute format('alter role alice valid until %L', clock_timestamp() + interval '2.5 s'); end $$")
			for expired := false; !expired; {
				testkit.Must(t, admin.QueryRow(testkit.Context(t), "select rolvaliduntil < now() from pg_authid where rolname = 'alice'").Scan(&expired))
				if !alice().Expired && expired {
					t.Error("a password outlived its time")
				}
			}
		})
	}
}
