package netloop

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// One peer has gone, and another's output is more than its socket takes at once.
func TestEachPeerGetsItsOwnOutputOnceWhenOtherThreadsSend(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(otherThreads + mostHelpers))
	for _, secure := range []bool{false, true} {
		l, err := New()
		must(t, err)
		t.Cleanup(l.stop)
		c := &crowd{rig: &rig{TB: t, loop: l, secure: secure}, epoll: l.driver.(*epoll)}
		const peers, turns, gone, large = 6 * sendsPerHelper, 40, 0, 1
		piece := func(peer, turn int) []byte {
			if peer == large && turn == 0 {
				return bytes.Repeat([]byte("large"), 2<<20)
			}
			return []byte{byte(peer), byte(turn)}
		}
		var conns []*Conn
		var readers errgroup.Group
		for peer := range peers {
			near, far := c.pair()
			conn, err := l.Adopt(near, &recorder{})
			must(t, err)
			if conns = append(conns, conn); peer == gone {
				must(t, far.Close())
				continue
			}
			readers.Go(func() error { return expectPieces(t, far, peer, turns, piece) })
		}
		for turn := range turns {
			for peer, conn := range conns {
				conn.Write(piece(peer, turn))
			}
			l.flush()
		}
		for _, conn := range conns {
			conn.CloseWrite()
		}
		for deadline := time.Now().Add(patience); l.Flushing() && time.Now().Before(deadline); l.flush() {
			must(t, l.wait(time.Millisecond))
		}
		must(t, readers.Wait())
		if c.epoll.senders.batches == nil {
			t.Error("no helper was called")
		}
	}
}

func expectPieces(t *testing.T, far net.Conn, peer, turns int, piece func(peer, turn int) []byte) error {
	var want []byte
	for turn := range turns {
		want = append(want, piece(peer, turn)...)
	}
	got, err := io.ReadAll(far)
	if !bytes.Equal(got, want) {
		t.Errorf("peer %d got %d bytes that are not its %d", peer, len(got), len(want))
	}
	return err
}

func TestHelpersAreCalledOnlyWhileTheyGain(t *testing.T) {
	const alone = 10 * time.Microsecond
	var p pace
	for _, helped := range []time.Duration{alone / 2, 2 * alone, alone / 2} {
		called := 0
		for i := range 2000 {
			if !p.wantsHelp() {
				p.note(false, alone)
			} else if p.note(true, helped); i >= 1000 {
				called++
			}
		}
		if helped < alone && called < 900 || helped > alone && called > 100 {
			t.Errorf("at %v a send, they were called for %d batches of 1,000", helped, called)
		}
	}
}
