package login_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/login"
	"holdfast/internal/testkit"
)

func dialAlice(t *testing.T, target login.Target, c login.Credentials) error {
	server, err := login.Dial(testkit.Context(t), target, "alice", "app", c, nil)
	if err == nil {
		server.Conn.Close()
	}
	return err
}

// Each lookup carries its number in the Profile, so a login shows which one it was given.
func TestLoginsShareOnlyLookupsThatBeganAfterThem(t *testing.T) {
	const clients, each = 32, 20
	var begun atomic.Int64
	var mu sync.Mutex
	addr := admit(t, login.NewAcceptor(login.Config{Roles: func(ctx context.Context, user, database string) (control.Role, error) {
		role, err := roles(ctx, user, database)
		role.Profile = fmt.Sprintf("%09d", begun.Add(1))
		time.Sleep(time.Millisecond) // so that logins arrive while it runs
		return role, err
	}}), func(c *login.Client) {
		mu.Lock()
		defer mu.Unlock()
		if before := c.Settings[0].Value; c.Role.Profile <= before {
			t.Errorf("a login that began after lookup %s was given lookup %s", before, c.Role.Profile)
		}
		_, _ = c.Conn.Write([]byte("Z\x00\x00\x00\x05I"))
	})
	var group sync.WaitGroup
	for range clients {
		group.Go(func() {
			for range each {
				before := []login.Setting{{Name: "begun", Value: fmt.Sprintf("%09d", begun.Load())}}
				server, err := login.Dial(testkit.Context(t), login.Target{Addr: addr}, "alice", "app", login.Password("pw"), before)
				if err != nil {
					t.Error(err)
					return
				}
				server.Conn.Close()
			}
		})
	}
	group.Wait()
}

// staller waits before its third write, which is the proof of SCRAM.
type staller struct {
	net.Conn
	writes    int
	meanwhile func()
}

func (s *staller) Write(p []byte) (int, error) {
	if s.writes++; s.writes == 3 {
		s.meanwhile()
		time.Sleep(150 * time.Millisecond)
	}
	return s.Conn.Write(p)
}

func TestAStalledLoginIsJudgedByTheRoleAsItThenIs(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*control.Role)
		code   string
	}{
		"nothing":         {func(*control.Role) {}, ""},
		"granted a role":  {func(r *control.Role) { r.MemberOf = []string{"staff", "more"} }, ""},
		"NOLOGIN":         {func(r *control.Role) { r.CanLogin = false }, "28000"},
		"CONNECT revoked": {func(r *control.Role) { r.CanConnect = false }, "42501"},
		"dropped":         {func(r *control.Role) { *r = control.Role{} }, "28000"},
		"new password":    {func(r *control.Role) { r.Password = login.NewVerifier("other") }, "28000"},
		"role revoked":    {func(r *control.Role) { r.MemberOf = nil }, "28000"},
	} {
		t.Run(name, func(t *testing.T) {
			var changed atomic.Bool
			addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: func(ctx context.Context, user, database string) (control.Role, error) {
				role, err := roles(ctx, user, database)
				if role.MemberOf = []string{"staff"}; changed.Load() {
					c.change(&role)
				}
				return role, err
			}}))
			err := dialAlice(t, login.Target{Addr: addr, Dial: func(_ context.Context, network, addr string) (net.Conn, error) {
				conn, err := net.Dial(network, addr)
				return &staller{Conn: conn, meanwhile: func() { changed.Store(true) }}, err
			}}, login.Password("pw"))
			if codeOf(err) != c.code || c.code == "" && err != nil {
				t.Errorf("got %v, want code %q", err, c.code)
			}
		})
	}
}

func TestTheTimeoutEndsAWaitForTheRole(t *testing.T) {
	addr, _ := greet(t, login.NewAcceptor(login.Config{Timeout: 200 * time.Millisecond, Roles: func(context.Context, string, string) (control.Role, error) {
		<-t.Context().Done()
		return control.Role{}, t.Context().Err()
	}}))
	// On a starved machine the time can run out before the lookup.
	if err := dialAlice(t, login.Target{Addr: addr}, login.Password("pw")); codeOf(err) != "57P03" && codeOf(err) != "57014" {
		t.Errorf("got %v", err)
	}
}
