package drivers

import (
	"bytes"
	"io"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"holdfast/internal/tools/testkit"
)

// turnstile stands between a driver and a proxy. Until it is opened, it stops the
// first connection at its BEGIN, the second at the request after that, and so on.
type turnstile struct {
	dsn      string
	open     <-chan struct{}
	arrived  atomic.Int64 // connections that have been stopped, or have ended
	waiting  atomic.Int64 // those whose request has yet to be passed on
	requests atomic.Int64 // of all connections, from BEGIN on
}

func newTurnstile(t *testing.T, dsn string, open <-chan struct{}) *turnstile {
	address, err := url.Parse(dsn)
	testkit.Must(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testkit.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy := address.Host
	address.Host = listener.Addr().String()
	s := &turnstile{dsn: address.String(), open: open}
	go func() {
		for stopAt := 1; ; stopAt++ {
			driver, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer driver.Close()
				if server, err := new(net.Dialer).DialContext(t.Context(), "tcp", proxy); err == nil {
					s.pass(driver, server, stopAt)
				}
			}()
		}
	}()
	return s
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// pass takes whatever the driver sends after it has had a reply for a new request.
func (s *turnstile) pass(driver, server net.Conn, stopAt int) {
	defer server.Close()
	arrive := sync.OnceFunc(func() { s.arrived.Add(1) })
	defer arrive()
	var answered atomic.Bool
	go func() {
		defer driver.Close()
		_, _ = io.Copy(writerFunc(func(p []byte) (int, error) {
			answered.Store(true)
			return driver.Write(p)
		}), server)
	}()
	requests := 0
	_, _ = io.Copy(writerFunc(func(p []byte) (int, error) {
		if answered.Swap(false) && (requests > 0 || bytes.Contains(bytes.ToLower(p), []byte("begin"))) {
			s.requests.Add(1)
			if requests++; requests == stopAt {
				s.waiting.Add(1)
				defer s.waiting.Add(-1)
				arrive()
				<-s.open
			}
		}
		return server.Write(p)
	}), driver)
}
