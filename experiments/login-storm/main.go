// Command login-storm opens many connections at once, and times them and a
// session that was already there.
//
//	go run . -addr 127.0.0.1:6432 -password PW -verifier 'SCRAM-SHA-256$...' -tls
package main

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// clientKey logs in to an Acceptor once, so that the storm runs no PBKDF2.
func clientKey(password, verifier string) login.Credentials {
	near, far := net.Pipe()
	defer near.Close()
	go login.Dial(context.Background(), login.Target{Dial: func(context.Context, string, string) (net.Conn, error) { return far, nil }},
		"postgres", "app", login.Password(password), nil)
	return must(login.NewAcceptor(login.Config{Roles: func(context.Context, string, string) (control.Role, error) {
		return control.Role{Exists: true, CanLogin: true, DatabaseExists: true, CanConnect: true, Password: verifier}, nil
	}}).Accept(context.Background(), near)).Credentials
}

func selectOne(conn net.Conn) time.Duration {
	start := time.Now()
	must(conn.Write(wire.AppendText(nil, wire.Query, "select 1")))
	for header := make([]byte, wire.HeaderSize); header[0] != wire.ReadyForQuery; {
		must(io.ReadFull(conn, header))
		must(io.CopyN(io.Discard, conn, int64(wire.Size(header)-wire.HeaderSize)))
	}
	return time.Since(start)
}

func main() {
	addr, n, secure := flag.String("addr", "", "host:port"), flag.Int("n", 3000, "connections"), flag.Bool("tls", false, "use TLS")
	password, verifier := flag.String("password", "", "of postgres"), flag.String("verifier", "", "its rolpassword")
	flag.Parse()
	credentials, plain := clientKey(*password, *verifier), login.Target{Addr: *addr}
	target := plain
	if *secure {
		// X25519 alone, which every peer has.
		target.TLS = &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
	}
	resident := must(login.Dial(context.Background(), plain, "postgres", "app", credentials, nil)).Conn
	selectOne(resident)

	servers, start, done := make([]*login.Server, *n), time.Now(), make(chan time.Duration, 1)
	go func() {
		var group sync.WaitGroup
		for i := range servers {
			group.Go(func() { servers[i] = must(login.Dial(context.Background(), target, "postgres", "app", credentials, nil)) })
		}
		group.Wait()
		done <- time.Since(start)
	}()
	var waits []time.Duration
	for ; len(done) == 0; time.Sleep(time.Millisecond) {
		waits = append(waits, selectOne(resident))
	}
	fmt.Printf("%.0f logins/s, resident session: %d statements, longest %.0f ms\n",
		float64(len(servers))/(<-done).Seconds(), len(waits), slices.Max(waits).Seconds()*1000)
}
