package netloop

import (
	"fmt"
	"net"
	"testing"
	"time"
)

// crowd is a loop that is turned by hand, on which many clients have sent a byte each.
type crowd struct {
	*rig
	epoll *epoll
	heard int
}

const crowdSize = 4 * clientsPerTurn

func newCrowd(t *testing.T) *crowd {
	l, err := New()
	must(t, err)
	t.Cleanup(l.stop)
	c := &crowd{rig: &rig{TB: t, loop: l}, epoll: l.driver.(*epoll)}
	for range crowdSize {
		c.send(c.join(false, &recorder{onReceive: func(p []byte) { c.heard += len(p) }}))
	}
	c.epoll.backlog.polled = time.Hour // so that a slow machine leaves none overdue
	return c
}

func (c *crowd) join(server bool, h *recorder) (*Conn, net.Conn) {
	near, far := c.pair()
	near.(*socket).dialled = server
	conn, err := c.loop.Adopt(near, h)
	must(c, err)
	return conn, far
}

func (c *crowd) send(conn *Conn, far net.Conn) {
	_, err := far.Write([]byte{1})
	must(c, err)
	for deadline := time.Now().Add(patience); !conn.Unread(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("the byte has not arrived")
		}
	}
}

func (c *crowd) turn(wantHeard int) {
	c.Helper()
	must(c, c.loop.wait(patience))
	if c.loop.runPosted(); c.heard != wantHeard {
		c.Fatalf("%d clients have been heard, want %d", c.heard, wantHeard)
	}
}

func TestAServerIsReadAheadOfClientsThatWait(t *testing.T) {
	c := newCrowd(t)
	var heardAt []int
	conn, far := c.join(true, &recorder{onReceive: func([]byte) { heardAt = append(heardAt, c.heard) }})
	for turn := range 4 {
		c.send(conn, far)
		c.turn((turn + 1) * clientsPerTurn)
	}
	if got, want := fmt.Sprint(heardAt), fmt.Sprint([]int{0, clientsPerTurn, 2 * clientsPerTurn, 3 * clientsPerTurn}); got != want {
		t.Errorf("it was read after %s clients, want %s", got, want)
	}
}

func TestInputIsNotPutOffForLong(t *testing.T) {
	c := newCrowd(t)
	c.turn(clientsPerTurn)
	c.epoll.started = c.epoll.started.Add(-time.Hour - longestPutOff)
	c.turn(crowdSize)
}

func TestACancelDoesNotOvertakeInputThatIsPutOff(t *testing.T) {
	c := newCrowd(t)
	heard := 0
	c.loop.PostAfterInput(func() { heard = c.heard })
	c.turn(clientsPerTurn)
	if c.turn(crowdSize); heard != crowdSize {
		t.Errorf("it ran after %d clients of %d", heard, crowdSize)
	}
}

type holder struct {
	*recorder
	holds bool
}

func (h *holder) KeepsOthersWaiting() bool { return h.holds }

func TestAClientThatKeepsOthersWaitingIsReadAheadOfThem(t *testing.T) {
	c := newCrowd(t)
	var heardAt []int
	h := &holder{recorder: &recorder{onReceive: func([]byte) { heardAt = append(heardAt, c.heard) }}}
	conn, far := c.join(false, h.recorder)
	conn.handler = h
	c.turn(clientsPerTurn)
	for turn, holds := range []bool{true, true, false} {
		h.holds = holds
		conn.Write([]byte{1})
		c.loop.flush()
		c.send(conn, far)
		c.turn((turn + 2) * clientsPerTurn)
	}
	c.turn(crowdSize)
	if got, want := fmt.Sprint(heardAt), fmt.Sprint([]int{clientsPerTurn, 2 * clientsPerTurn, crowdSize}); got != want {
		t.Errorf("it was read after %s clients, want %s", got, want)
	}
}
