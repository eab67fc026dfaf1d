package keeper

import (
	"slices"

	"golang.org/x/sys/unix"
)

// transit lets a socket that goes from one worker to another outlive the keeper between them.
// The sender passes it to the next keeper again, and the receiver takes it only once.
type transit struct {
	passed  []message       // with copies of their sockets
	offered map[uint64]bool // by cookie; false once it has been dropped
}

// Pass is for netloop.Keeper.
func (w *Worker) Pass(cookie uint64, cell uint32, fd int) (forget func(), passed bool) {
	own, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, false
	}
	m := message{kind: pass, cookie: cookie, cell: cell, fds: []int{own}}
	w.mu.Lock()
	defer w.mu.Unlock()
	if send(w.channel, m, false) != nil {
		closeAll(own)
		return nil, false
	}
	w.transit.passed = append(w.transit.passed, m)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.transit.passed = slices.DeleteFunc(w.transit.passed, func(m message) bool { return m.cookie == cookie })
		closeAll(own)
	}, true
}

// repeated notes an offer, and reports whether an earlier keeper has made it. A socket that is still in use
// needs no answer here, since each is given to a new keeper.
func (w *Worker) repeated(cookie uint64) bool {
	w.mu.Lock()
	if w.transit.offered == nil {
		w.transit.offered = map[uint64]bool{}
	}
	inUse, known := w.transit.offered[cookie]
	w.transit.offered[cookie] = inUse || !known
	w.mu.Unlock()
	if known && !inUse {
		w.Drop(cookie)
	}
	return known
}

func (t *transit) noteDropped(cookie uint64) {
	if t.offered[cookie] {
		t.offered[cookie] = false
	}
}
