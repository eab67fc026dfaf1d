package netloop

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/tlsrecord"
)

const patience = 20 * time.Second

// testTLS borrows the standard library's test certificate.
var testTLS = sync.OnceValues(func() (server, client *tls.Config) {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	client = &tls.Config{InsecureSkipVerify: true}
	return &tls.Config{Certificates: s.TLS.Certificates}, client
})

// rig is a running Loop.
type rig struct {
	testing.TB
	loop    *Loop
	secure  bool
	library bool // crypto/tls keeps the connections, as it does a server's
	stop    func()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRig(t testing.TB, newDriver func(*Loop) (driver, error), secure bool) *rig {
	l, err := newLoop(newDriver)
	must(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- l.Run(ctx, func() time.Duration { return time.Hour }) }()
	stop := sync.OnceFunc(func() { cancel(); must(t, <-done) })
	t.Cleanup(stop)
	return &rig{TB: t, loop: l, secure: secure, stop: stop}
}

// everyWay runs test on both drivers, without TLS and with each kind.
func everyWay(t *testing.T, test func(*rig)) {
	for name, newDriver := range map[string]func(*Loop) (driver, error){"native": newNativeDriver, "portable": newPortableDriver} {
		t.Run(name, func(t *testing.T) { test(newRig(t, newDriver, false)) })
		t.Run(name+"-tls", func(t *testing.T) { test(newRig(t, newDriver, true)) })
		t.Run(name+"-library", func(t *testing.T) {
			r := newRig(t, newDriver, true)
			r.library = true
			test(r)
		})
	}
}

// do runs f on the loop and waits for it.
func (r *rig) do(f func()) {
	done := make(chan struct{})
	r.loop.Post(func() { f(); close(done) })
	<-done
}

// until polls a condition on the loop.
func (r *rig) until(what string, ok func() bool) {
	r.Helper()
	for deadline, met := time.Now().Add(patience), false; ; time.Sleep(time.Millisecond) {
		if r.do(func() { met = ok() }); met {
			return
		} else if time.Now().After(deadline) {
			r.Fatalf("timed out waiting for %s", what)
		}
	}
}

// pair returns the two ends of a connection. The loop can adopt the first.
func (r *rig) pair() (near, far net.Conn) {
	l, err := Listen("127.0.0.1:0")
	must(r, err)
	defer func() { _ = l.Close() }()
	near, err = Dial(r.Context(), "tcp", l.Addr().String())
	must(r, err)
	far, err = l.Accept()
	must(r, err)
	raw := far
	r.Cleanup(func() { _ = raw.Close() })
	must(r, far.SetDeadline(time.Now().Add(patience)))
	if !r.secure {
		return near, far
	}
	_, config := testTLS()
	client := tls.Client(far, config)
	done := make(chan error)
	go func() { done <- client.Handshake() }()
	server, err := r.acceptTLS(near)
	must(r, errors.Join(err, <-done))
	return server, client
}

func (r *rig) acceptTLS(transport net.Conn) (net.Conn, error) {
	config, _ := testTLS()
	if r.library {
		c := tls.Server(transport, config)
		return c, c.Handshake()
	}
	c, _, err := tlsrecord.Accept(transport, config)
	return c, err
}

func tcp(c net.Conn) *net.TCPConn {
	s, _, _ := unwrap(c)
	return s.Conn.(*net.TCPConn)
}

// recorder is a Handler that notes its calls.
type recorder struct {
	*Conn
	onReceive       func(p []byte) // replaces the recording of input
	input           []byte
	drained, closed int
	late            bool // a call came after Closed
}

func (h *recorder) Receive(p []byte) {
	h.late = h.late || h.closed > 0
	if h.onReceive != nil {
		h.onReceive(p)
	} else {
		h.input = append(h.input, p...)
	}
}
func (h *recorder) Drained() { h.drained++; h.late = h.late || h.closed > 0 }
func (h *recorder) Closed()  { h.late = h.late || h.closed > 0; h.closed++ }

// adopt adopts near, and calls setup in the same turn.
func (r *rig) adopt(near net.Conn, setup func(*recorder)) *recorder {
	h := &recorder{}
	var err error
	r.do(func() {
		if h.Conn, err = r.loop.Adopt(near, h); err == nil && setup != nil {
			setup(h)
		}
	})
	must(r, err)
	r.Cleanup(func() {
		if r.stop(); h.closed != 1 || h.late {
			r.Errorf("Closed was called %d times; a call came after it: %v", h.closed, h.late)
		}
	})
	return h
}

func (r *rig) connect(setup func(*recorder)) (*recorder, net.Conn) {
	near, far := r.pair()
	return r.adopt(near, setup), far
}

func (r *rig) send(c net.Conn, p []byte) {
	r.Helper()
	_, err := c.Write(p)
	must(r, err)
}

func (r *rig) expect(c net.Conn, want []byte) {
	r.Helper()
	got := make([]byte, len(want))
	_, err := io.ReadFull(c, got)
	if must(r, err); !bytes.Equal(got, want) {
		r.Fatalf("%d bytes arrived changed", len(want))
	}
}

func (r *rig) expectEOF(c net.Conn) {
	r.Helper()
	if n, err := c.Read(make([]byte, 1)); n != 0 || !errors.Is(err, io.EOF) {
		r.Fatalf("read %d, %v; want EOF", n, err)
	}
}

func (r *rig) expectClosedAfter(h *recorder, want []byte) {
	r.Helper()
	r.until("Closed", func() bool { return h.closed > 0 })
	if !bytes.Equal(h.input, want) {
		r.Fatalf("got %d bytes before Closed, want %d", len(h.input), len(want))
	}
}

func random(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.Read(p)
	return p
}

func echo(h *recorder)  { h.onReceive = h.Write }
func pause(h *recorder) { h.Pause() }

func TestEchoOfEverySize(t *testing.T) {
	everyWay(t, func(r *rig) {
		h, far := r.connect(echo)
		for _, size := range []int{1, 100, tlsrecord.MaxText, tlsrecord.MaxText + 1, readSize + 1, 20 << 20} {
			p := random(size)
			r.send(far, p)
			r.expect(far, p)
		}
		r.until("the buffers to be given back", func() bool { return h.out == nil && h.Buffered() == 0 })
	})
}

func TestDrainedFollowsBackedUpOutput(t *testing.T) {
	everyWay(t, func(r *rig) {
		h, far := r.connect(nil)
		for i, size := range []int{BackedUp, 32 << 20} {
			p := random(size)
			r.do(func() { h.Write(p) })
			r.expect(far, p)
			r.until("Drained", func() bool { return h.drained == i+1 && h.Buffered() == 0 })
		}
	})
}

func TestPauseHoldsInputAndPushesBack(t *testing.T) {
	everyWay(t, func(r *rig) {
		h, far := r.connect(pause)
		p := random(32 << 20)
		var sent atomic.Bool
		go func() { _, _ = far.Write(p); sent.Store(true) }()
		time.Sleep(100 * time.Millisecond)
		r.do(func() {
			if len(h.input) > 0 || sent.Load() {
				r.Errorf("while paused: %d bytes delivered, sender finished: %v", len(h.input), sent.Load())
			}
			h.Resume()
		})
		r.until("the input", func() bool { return len(h.input) == len(p) })
		if !bytes.Equal(h.input, p) {
			r.Fatal("the input changed")
		}
	})
}

func TestHangUpWhilePausedDeliversInput(t *testing.T) {
	everyWay(t, func(r *rig) {
		h, far := r.connect(pause)
		p := random(30_000)
		r.send(far, p)
		must(r, far.Close())
		r.expectClosedAfter(h, p)
	})
}

func TestInputSurvivesResetAndFailedWrite(t *testing.T) {
	everyWay(t, func(r *rig) {
		near, far := r.pair()
		p := random(30_000)
		r.send(far, p)
		must(r, tcp(far).SetLinger(0))
		must(r, tcp(far).Close())
		r.expectClosedAfter(r.adopt(near, func(h *recorder) { h.Pause(); h.Write(p) }), p)
	})
}

func TestInputLeftFromTheHandshake(t *testing.T) {
	everyWay(t, func(r *rig) {
		near, far := r.pair()
		r.send(far, []byte("login"+"rest of a record,"))
		r.send(far, []byte("another"))
		r.expect(near, []byte("login"))
		h := r.adopt(near, nil)
		r.until("the input", func() bool { return string(h.input) == "rest of a record,another" })
	})
}

func TestOnlyASilentAnswerToInputClosesWithoutLingering(t *testing.T) {
	for _, lastWords := range []string{"", "farewell"} {
		everyWay(t, func(r *rig) {
			r.do(func() { r.loop.lingerLimit = time.Hour })
			h, far := r.connect(func(h *recorder) {
				h.Write([]byte("hello"))
				h.onReceive = func([]byte) { h.Write([]byte(lastWords)); h.Close() }
			})
			r.expect(far, []byte("hello"))
			r.until("the output to be sent", func() bool { return h.Buffered() == 0 })
			r.send(far, []byte("bye"))
			r.expect(far, []byte(lastWords))
			r.expectEOF(far)
			r.until("the close", func() bool { return h.handler == nil })
			r.do(func() {
				if lingers := len(r.loop.conns) > 0; lingers != (lastWords != "") {
					r.Errorf("after the words %q, lingering is %v", lastWords, lingers)
				}
			})
		})
	}
}

func TestCloseFlushesDespiteUnreadInput(t *testing.T) {
	everyWay(t, func(r *rig) {
		p := random(8 << 20)
		h, far := r.connect(func(h *recorder) { h.Write(p); h.Close(); h.Write([]byte("too late")) })
		r.send(far, random(1<<20))
		r.expect(far, p)
		r.expectEOF(far)
		r.expectClosedAfter(h, nil)
		r.until("the socket to be released", func() bool { return len(r.loop.conns) == 0 })
	})
}

func TestCloseGivesUpOnAPeerThatDoesNotRead(t *testing.T) {
	everyWay(t, func(r *rig) {
		r.do(func() { r.loop.flushLimit = 20 * time.Millisecond })
		h, _ := r.connect(func(h *recorder) { h.Write(random(32 << 20)); h.Close() })
		r.expectClosedAfter(h, nil)
	})
}

func TestOutputIsFlushedAfterThePeersHalfClose(t *testing.T) {
	everyWay(t, func(r *rig) {
		p := random(16 << 20)
		h, far := r.connect(func(h *recorder) { h.Write(p) })
		must(r, tcp(far).CloseWrite())
		r.expectClosedAfter(h, nil)
		r.expect(far, p)
		r.until("the socket to be released", func() bool { return len(r.loop.conns) == 0 })
	})
}

func TestCloseWriteKeepsReading(t *testing.T) {
	everyWay(t, func(r *rig) {
		h, far := r.connect(func(h *recorder) { h.Write([]byte("bye")); h.CloseWrite() })
		r.expect(far, []byte("bye"))
		r.expectEOF(far)
		r.send(far, []byte("last words"))
		must(r, far.Close())
		r.expectClosedAfter(h, []byte("last words"))
	})
}

func TestAbortResetsAndDefersClosed(t *testing.T) {
	everyWay(t, func(r *rig) {
		h, far := r.connect(func(h *recorder) {
			h.Write([]byte("never sent"))
			if h.Abort(); h.closed > 0 {
				r.Error("Closed was called inside Abort")
			}
			h.Close()
			h.Resume()
		})
		if n, err := far.Read(make([]byte, 1)); n != 0 || !errors.Is(err, syscall.ECONNRESET) {
			r.Fatalf("read %d, %v; want a reset", n, err)
		}
		r.expectClosedAfter(h, nil)
	})
}

func TestFirehoseDoesNotStarveOthers(t *testing.T) {
	everyWay(t, func(r *rig) {
		_, hose := r.connect(func(h *recorder) { h.onReceive = func([]byte) { time.Sleep(100 * time.Microsecond) } })
		_, quiet := r.connect(echo)
		go func() { _, _ = io.Copy(hose, rand.Reader) }()
		for range 100 {
			r.send(quiet, []byte("ping"))
			r.expect(quiet, []byte("ping"))
		}
	})
}

func TestCorruptRecordClosesAfterTheGoodOnes(t *testing.T) {
	r := newRig(t, newNativeDriver, true)
	near, far := r.pair()
	r.send(far, []byte("good"))
	r.send(tcp(far), append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...))
	r.expectClosedAfter(r.adopt(near, nil), []byte("good"))
}

func TestPostsKeepTheirOrder(t *testing.T) {
	everyWay(t, func(r *rig) {
		const posts = 5000
		var next [4]int
		for g := range next {
			go func() {
				for i := range posts {
					r.loop.Post(func() {
						if next[g] == i {
							next[g]++
						}
					})
				}
			}()
		}
		r.until("every post, in order", func() bool { return next == [4]int{posts, posts, posts, posts} })
	})
}

func TestShortSleepFollowsALongOne(t *testing.T) {
	for _, newDriver := range []func(*Loop) (driver, error){newNativeDriver, newPortableDriver} {
		l, err := newLoop(newDriver)
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		turns := 0
		must(t, l.Run(ctx, func() time.Duration {
			switch turns++; turns {
			case 1:
				time.AfterFunc(5*time.Millisecond, func() { l.Post(func() {}) })
				return time.Hour
			case 100:
				cancel()
			}
			return 50 * time.Microsecond
		}))
		if cancel(); turns < 100 {
			t.Fatalf("only %d turns", turns)
		}
	}
}

func TestAdoptRefusesForeignConnections(t *testing.T) {
	r := newRig(t, newNativeDriver, false)
	near, far := net.Pipe()
	var err error
	if r.do(func() { _, err = r.loop.Adopt(near, &recorder{}) }); err == nil {
		t.Fatal("a pipe was adopted")
	}
	r.expectEOF(far)
}

func TestReusePort(t *testing.T) {
	first, err := Listen("127.0.0.1:0", ReusePort)
	must(t, err)
	second, err := Listen(first.Addr().String(), ReusePort)
	must(t, err)
	if _, err := Listen(first.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a third listener without the option: %v", err)
	}
	must(t, errors.Join(first.Close(), second.Close()))
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, way := range []struct {
		name      string
		newDriver func(*Loop) (driver, error)
		secure    bool
	}{{"native", newNativeDriver, false}, {"native-tls", newNativeDriver, true}, {"portable", newPortableDriver, false}} {
		b.Run(way.name, func(b *testing.B) {
			r := newRig(b, way.newDriver, way.secure)
			_, far := r.connect(echo)
			p := random(64)
			b.ReportAllocs()
			for b.Loop() {
				r.send(far, p)
				_, err := io.ReadFull(far, p)
				must(b, err)
			}
		})
	}
}

func TestLargeWritesReuseABufferWithoutAllocating(t *testing.T) {
	var l Loop
	var large, small *bytes.Buffer
	piece := make([]byte, 1<<20)
	if n := testing.AllocsPerRun(10, func() {
		l.fill(&small, piece[:1])
		if l.fill(&large, piece); small.Cap() > maxSpareSize || large.Len() != len(piece) {
			t.Fatalf("one byte took a buffer of %d, and the large one holds %d", small.Cap(), large.Len())
		}
		l.discard(&small)
		l.discard(&large)
	}); n > 0 {
		t.Errorf("%v allocations for each piece", n)
	}
}
