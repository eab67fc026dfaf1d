package rawio

import (
	"net"
	"slices"
	"sync"
	"time"
)

// Desk has one goroutine serve many connections in turns, where each would wake a goroutine and a thread of its own.
// While it is busy it waits on its own thread, and input that comes during its rest wakes nobody.
type Desk[Guest any] struct {
	// Serve is given those that have input. It reads that by Receive. It returns the least time
	// from the start of this turn to that of the next, of which a millisecond or so is sensible.
	Serve func([]*Seat[Guest]) time.Duration

	mu    sync.Mutex
	seats map[int32]*Seat[Guest] // by descriptor; nil while no goroutine serves them
	epoll int
}

// Seat is a connection at a Desk.
type Seat[Guest any] struct {
	Guest Guest
	Leave bool // set by Serve, which must do so once the connection has failed

	fd   int
	back chan struct{}
}

func appendRead(c net.Conn, dst []byte) ([]byte, error) {
	dst = slices.Grow(dst, 256)
	n, err := c.Read(dst[len(dst):cap(dst)])
	return dst[:len(dst)+n], err
}
