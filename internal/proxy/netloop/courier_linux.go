package netloop

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Sends are up to half of a full loop's time. So on a host with more cores, a second thread makes those of one turn while the loop runs
// the next. The loop makes any that are left when it needs their results, so it never waits for a core. See journal/one-thread.md.
const (
	leastParcels    = 4   // in a turn; waking the courier costs the loop about one send
	leastBusy       = 0.8 // a loop that has room sends sooner, and for less CPU, by itself
	leastProcessors = 3   // the loop's, the courier's, and one for all else
)

// parcel is a send that either thread may make. Its connection keeps the bytes as they are until then.
type parcel struct {
	fd    int
	p     []byte
	state atomic.Int32
	n     int
	errno unix.Errno
}

const (
	unclaimed = iota
	underWay
	delivered
)

func (p *parcel) deliver() {
	if p.state.CompareAndSwap(unclaimed, underWay) {
		p.n, p.errno = transfer(unix.SYS_SENDTO, p.fd, p.p, unix.MSG_NOSIGNAL)
		p.state.Store(delivered)
	}
}

// result does not park the loop, which would move it to another core.
func (p *parcel) result() (int, unix.Errno) {
	for p.deliver(); p.state.Load() != delivered; {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
	return p.n, p.errno
}

func (e *epoll) sendAside(conns, taken []*Conn) []*Conn {
	if len(conns) < leastParcels || e.loop.Busy() < leastBusy || runtime.GOMAXPROCS(0) < leastProcessors {
		return taken
	}
	parcels := make([]parcel, 0, len(conns)) // not reused, since the courier may come to them at any time
	for _, c := range conns {
		if k, own := c.link.(*epollLink); own && c.hasPlainOutput() && c.tally() == nil {
			parcels = append(parcels, parcel{fd: k.fd, p: c.out.Bytes()})
			k.parcel, taken = &parcels[len(parcels)-1], append(taken, c)
			k.favour()
		}
	}
	if e.courier == nil {
		e.courier = make(chan []parcel, 1)
		go deliverAll(e.courier)
	}
	select {
	case e.courier <- parcels:
	default: // it has had no core for two turns
	}
	return taken
}

func deliverAll(turns <-chan []parcel) {
	for parcels := range turns {
		for i := range parcels {
			parcels[i].deliver()
		}
	}
}
