package netloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Sends are up to half of a busy loop's time, and touch nothing of its state. So on a host with more cores, other threads make some
// of a large turn's. The loop makes its share, and waits only for those that have begun. See journal/one-thread.md.
const (
	sendsPerHelper = 8 // waking one costs the loop about a send, and it comes several sends later
	mostHelpers    = 3
	otherThreads   = 2 // the loop's, and one for all else
)

// sending is one system call.
type sending struct {
	fd    int
	p     []byte
	n     int
	errno unix.Errno
}

func (s *sending) run() { s.n, s.errno = transfer(unix.SYS_SENDTO, s.fd, s.p, unix.MSG_NOSIGNAL) }

// batch is a turn's sends. A helper that comes late finds none left.
type batch struct {
	all     []sending
	claimed atomic.Int32
	left    atomic.Int32
	done    sync.WaitGroup
}

func (b *batch) work() {
	for i := int(b.claimed.Add(1)); i <= len(b.all); i = int(b.claimed.Add(1)) {
		if b.all[i-1].run(); b.left.Add(-1) == 0 {
			b.done.Done()
		}
	}
}

// wait spins for about a send's time, which is less than it takes to be woken.
func (b *batch) wait() {
	const spin = 30 * time.Microsecond
	for began := time.Now(); b.left.Load() > 0; {
		if time.Since(began) > spin {
			b.done.Wait()
		}
	}
}

type senders struct {
	batches chan *batch // nil until the helpers are first needed
	room    []sending
	pace    pace
}

func (s *senders) dismiss() {
	if s.batches != nil {
		close(s.batches)
	}
}

func (e *epoll) sendAhead(conns []*Conn) {
	if len(conns) < 2*sendsPerHelper {
		return
	}
	helpers := min(mostHelpers, runtime.GOMAXPROCS(0)-otherThreads)
	if helpers < 1 {
		return
	}
	s := &e.senders
	if cap(s.room) < len(conns) {
		s.room = make([]sending, 2*len(conns))
	}
	all := s.room[:0]
	for _, c := range conns {
		if k, own := c.link.(*epollLink); own && !c.writeClosed && c.prepare() {
			all = append(all, sending{fd: k.fd, p: c.out.Bytes()})
			k.ahead = &all[len(all)-1]
		}
	}
	s.send(all, min(helpers, len(all)/sendsPerHelper-1))
}

func (s *senders) send(all []sending, helpers int) {
	if len(all) == 0 {
		return
	}
	b, began := &batch{all: all}, time.Now()
	b.left.Store(int32(len(all)))
	b.done.Add(1)
	helped := helpers > 0 && s.pace.wantsHelp()
	for i := 0; helped && i < helpers; i++ {
		s.call(b)
	}
	b.work()
	if b.wait(); helpers > 0 {
		s.pace.note(helped, time.Since(began)/time.Duration(len(all)))
	}
	for i := range all {
		all[i].p = nil
	}
}

func (s *senders) call(b *batch) {
	if s.batches == nil {
		s.batches = make(chan *batch)
		for range mostHelpers {
			go func() {
				for b := range s.batches {
					b.work()
				}
			}()
		}
	}
	select {
	case s.batches <- b:
	default: // none has had a core since it was last called
	}
}

// pace has the time that a send has lately taken of the loop's, with helpers and without. They gain nothing on a host that has no core to spare.
type pace struct {
	alone, helped time.Duration
	batches       uint
}

// wantsHelp now and then tries the way that has been slower.
func (p *pace) wantsHelp() bool {
	const trialEvery = 16
	p.batches++
	return (p.helped <= p.alone*7/8) != (p.batches%trialEvery == 0)
}

func (p *pace) note(helped bool, each time.Duration) {
	mean := &p.alone
	if helped {
		mean = &p.helped
	}
	*mean += (each - *mean) / 16
}
