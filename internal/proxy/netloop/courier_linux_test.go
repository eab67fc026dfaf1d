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
func TestEachPeerGetsItsOwnOutputOnceWhenAnotherThreadSends(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(leastProcessors))
	for _, secure := range []bool{false, true} {
		l, err := New()
		must(t, err)
		t.Cleanup(l.stop)
		l.busy = busyMeter{since: time.Hour, part: 1}
		c := &crowd{rig: &rig{TB: t, loop: l, secure: secure}, epoll: l.driver.(*epoll)}
		const peers, turns, gone, large = 8 * leastParcels, 40, 0, 1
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
			if l.flush(); turn%2 == 0 {
				l.flush()
			}
		}
		for _, conn := range conns {
			conn.CloseWrite()
		}
		for deadline := time.Now().Add(patience); l.Flushing() && time.Now().Before(deadline); l.flush() {
			must(t, l.wait(time.Millisecond))
		}
		must(t, readers.Wait())
		if c.epoll.courier == nil {
			t.Error("the courier was not called")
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
