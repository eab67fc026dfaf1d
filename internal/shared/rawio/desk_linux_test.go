//go:build !race

package rawio

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// pair returns a connection that has been set apart, and its other end. Both speak TLS.
func pair(t *testing.T) (near, far *tls.Conn) {
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	dialled, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	accepted, err := Listener(l).Accept()
	must(t, err)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	near, far = tls.Server(accepted, web.TLS), tls.Client(dialled, &tls.Config{InsecureSkipVerify: true})
	must(t, far.SetDeadline(time.Now().Add(time.Minute)))
	var shaking sync.WaitGroup
	shaking.Go(func() { _ = far.Handshake() })
	must(t, near.Handshake())
	shaking.Wait()
	must(t, SetApart(near))
	return near, far
}

// echo has a guest leave once it has said "bye".
func echo(seats []*Seat[net.Conn]) time.Duration {
	for _, seat := range seats {
		in, err := Receive(seat.Guest, nil)
		_, failed := seat.Guest.Write(in)
		seat.Leave = err != nil || failed != nil || strings.HasSuffix(string(in), "bye")
	}
	return 100 * time.Microsecond
}

func say(c net.Conn, texts ...string) error {
	for _, text := range texts {
		if _, err := io.WriteString(c, text); err != nil {
			return err
		}
	}
	want := strings.Join(texts, "")
	got := make([]byte, len(want))
	if _, err := io.ReadFull(c, got); err != nil || string(got) == want {
		return err
	}
	return errors.New("it answers " + string(got))
}

func TestADeskServesItsGuestsAndGivesThemBack(t *testing.T) {
	desk := Desk[net.Conn]{Serve: echo}
	var guests sync.WaitGroup
	for range 4 {
		near, far := pair(t)
		guests.Go(func() {
			for {
				desk.Lend(near, near)
				in, err := Receive(near, nil)
				if err != nil {
					return
				}
				_, _ = near.Write(in)
			}
		})
		guests.Go(func() {
			defer far.Close()
			for i := range 50 {
				time.Sleep(time.Duration(i%10/9) * 2 * briefWait) // so that the desk also falls idle
				if err := errors.Join(say(far, "two", "records"), say(far, strings.Repeat("long", 2000)), say(far, "bye"), say(far, "to the owner")); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	guests.Wait()
}

func TestReceiveLeavesNoRecordBehind(t *testing.T) {
	near, far := pair(t)
	for _, text := range []string{"one", "two"} {
		_, err := io.WriteString(far, text) // over loopback it has arrived by the end of this
		must(t, err)
	}
	var in []byte
	for len(in) < len("onetwo") {
		must(t, unwrap(near).apart.bell.await()) // as a desk would
		var err error
		in, err = Receive(near, in)
		must(t, err)
		must(t, near.SetReadDeadline(time.Now().Add(10*time.Second)))
	}
}

func TestClosingEndsALoanAndAWait(t *testing.T) {
	desk := Desk[net.Conn]{Serve: echo}
	for _, lent := range []bool{true, false} {
		near, far := pair(t)
		var owner sync.WaitGroup
		owner.Go(func() {
			if lent {
				desk.Lend(near, near)
			}
			if _, err := Receive(near, nil); err == nil {
				t.Error("it is still open")
			}
		})
		if lent {
			must(t, say(far, "seated"))
		}
		must(t, near.NetConn().Close())
		owner.Wait()
		if _, err := unwrap(near).apart.file.Stat(); !errors.Is(err, os.ErrClosed) {
			t.Errorf("its descriptor is left open: %v", err)
		}
	}
}

func TestAReadGoesOnAfterItsDeadline(t *testing.T) {
	near, far := pair(t)
	must(t, near.SetDeadline(time.Now().Add(time.Millisecond)))
	if _, err := Receive(near, nil); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
	_, err := io.WriteString(far, "late")
	must(t, errors.Join(err, near.SetDeadline(time.Now().Add(time.Minute))))
	if in, err := Receive(near, nil); string(in) != "late" {
		t.Fatal(string(in), err)
	}
}
