package netloop

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"holdfast/internal/shared/tlsrecord"
	"holdfast/internal/tools/testkit"
)

// serve runs script on each connection to a new listener, after the rig's TLS
// handshake if it has one. The channel gets the result of Serve.
func (r *rig) serve(script func(d *Dialogue, c net.Conn)) (net.Listener, <-chan error) {
	l, err := Listen("127.0.0.1:0")
	must(r, err)
	served := make(chan error, 1)
	go func() {
		served <- r.loop.Serve(l, Service{Failed: func(err error) { r.Error(err) }, Script: func(d *Dialogue) {
			if !r.secure {
				script(d, d.Conn())
				return
			}
			var c net.Conn
			var err error
			if d.Aside(func() { c, err = r.acceptTLS(d.Conn()) }); err != nil {
				r.Error(err)
				return
			}
			script(d, c)
		}})
	}()
	return l, served
}

func (r *rig) visit(l net.Listener) net.Conn {
	c, err := net.Dial("tcp", l.Addr().String())
	must(r, err)
	r.Cleanup(func() { _ = c.Close() })
	must(r, c.SetDeadline(time.Now().Add(patience)))
	if !r.secure {
		return c
	}
	_, config := testTLS()
	secure := tls.Client(c, config)
	must(r, secure.Handshake())
	return secure
}

func TestADialogueHandsOnWhatItHasNotRead(t *testing.T) {
	everyWay(t, func(r *rig) {
		l, _ := r.serve(func(d *Dialogue, c net.Conn) {
			_, _ = io.CopyN(c, c, 5)
			h := &recorder{}
			var err error
			if h.Conn, err = d.HandOn(c, h); err != nil {
				r.Error(err)
			}
			echo(h)
		})
		for _, size := range []int{5, 6, 3 * tlsrecord.MaxText, 4 * readSize} {
			far, early, late := r.visit(l), random(size), random(100)
			go func() { _, _ = far.Write(early) }()
			r.expect(far, early)
			r.send(far, late)
			r.expect(far, late)
		}
	})
}

func TestAScriptOffTheLoopDelaysNobodyAndLosesNothing(t *testing.T) {
	everyWay(t, func(r *rig) {
		p, proceed := random(8<<20), make(chan struct{})
		l, _ := r.serve(func(d *Dialogue, c net.Conn) {
			d.Aside(func() {
				_, _ = io.CopyN(c, c, 1)
				_, _ = c.Read(make([]byte, 1))
				<-proceed
				_, _ = io.CopyN(c, c, int64(len(p)))
			})
			_ = c.Close()
		})
		far := r.visit(l)
		r.send(far, []byte("ab"))
		go func() { _, _ = far.Write(p) }()
		_, other := r.connect(echo)
		r.send(other, []byte("hello"))
		r.expect(other, []byte("hello"))
		close(proceed)
		r.expect(far, append([]byte("a"), p...))
		r.expectEOF(far)
	})
}

func TestEveryWaitOfAScriptCanEnd(t *testing.T) {
	type cause struct {
		act  func(r *rig, d *Dialogue, far net.Conn)
		want error
	}
	for name, c := range map[string]cause{
		"hang-up":  {func(_ *rig, _ *Dialogue, far net.Conn) { _ = far.Close() }, io.EOF},
		"Close":    {func(_ *rig, d *Dialogue, _ net.Conn) { _ = d.Close() }, net.ErrClosed},
		"stop":     {func(r *rig, _ *Dialogue, _ net.Conn) { r.stop() }, io.EOF},
		"deadline": {nil, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			everyWay(t, func(r *rig) {
				waiting, ended := make(chan *Dialogue, 1), make(chan error, 1)
				l, _ := r.serve(func(d *Dialogue, conn net.Conn) {
					if waiting <- d; c.act == nil {
						_ = conn.SetDeadline(time.Now().Add(10 * time.Millisecond))
					}
					_, err := conn.Read(make([]byte, 1))
					ended <- err
				})
				far := r.visit(l)
				if d := testkit.Receive(r, waiting); c.act != nil {
					c.act(r, d, far)
				}
				if err := testkit.Receive(r, ended); !errors.Is(err, c.want) {
					r.Errorf("the read ended with %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestServeReturnsWhenTheListeningIsOver(t *testing.T) {
	everyWay(t, func(r *rig) {
		greet := func(_ *Dialogue, c net.Conn) { _, _ = c.Write([]byte("hi")) }
		l, served := r.serve(greet)
		r.expect(r.visit(l), []byte("hi"))
		must(r, l.Close())
		must(r, testkit.Receive(r, served))
		if err := (rawListener{l.(*listener)}).Control(func(uintptr) {}); !errors.Is(err, net.ErrClosed) {
			r.Errorf("the socket is still open: %v", err)
		}

		l, served = r.serve(greet)
		r.expect(r.visit(l), []byte("hi"))
		r.stop()
		must(r, testkit.Receive(r, served))
	})
}

func TestWritingToAPeerThatHasGoneFails(t *testing.T) {
	everyWay(t, func(r *rig) {
		failed := make(chan error, 1)
		l, _ := r.serve(func(d *Dialogue, c net.Conn) {
			_, _ = io.Copy(io.Discard, d)
			var err error
			for p := random(readSize); err == nil; {
				_, err = c.Write(p)
			}
			failed <- err
		})
		must(r, r.visit(l).Close())
		if err := testkit.Receive(r, failed); !errors.Is(err, io.ErrClosedPipe) {
			r.Errorf("the write ended with %v", err)
		}
	})
}
