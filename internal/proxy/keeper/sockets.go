package keeper

import "slices"

// maxOffered keeps both directions of a channel from filling up.
const maxOffered = 128

// arena is a worker's shared memory, which is closed with its last user.
type arena struct {
	fd, users int
	number    uint32
}

func (a *arena) use() *arena {
	a.users++
	return a
}

func (a *arena) release() {
	if a == nil {
		return
	}
	if a.users--; a.users == 0 {
		closeAll(a.fd)
	}
}

// socket is the keeper's copy of a client's, and where its checkpoint is.
type socket struct {
	cookie  uint64
	fd      int
	cell    uint32
	arena   *arena
	holder  *worker // nil while it waits for one
	offered bool    // to its holder, which has yet to answer
}

// sockets is all of them.
type sockets struct {
	held    map[uint64]*socket // by cookie
	waiting []*socket
	offered int
	arenas  uint32
}

func (all *sockets) newArena(fd int) *arena {
	all.arenas++
	return &arena{fd: fd, users: 1, number: all.arenas}
}

func (all *sockets) waits() bool { return len(all.waiting) > 0 }

func (all *sockets) moving() bool { return all.offered > 0 }

// keep puts the worker's checkpoint in the place of any earlier one, in one step.
func (all *sockets) keep(w *worker, m message) {
	switch earlier := all.held[m.cookie]; {
	case earlier == nil:
	case earlier.holder == w:
		all.drop(w, m.cookie)
	case m.kind == pass: // again, though it had arrived; see transit
		closeAll(m.fds...)
		return
	default: // the same, heard in the other order
		all.waiting = slices.DeleteFunc(all.waiting, func(s *socket) bool { return s == earlier })
		all.drop(earlier.holder, m.cookie)
	}
	s := &socket{cookie: m.cookie, fd: m.fds[0], cell: m.cell, arena: w.arena.use(), holder: w}
	if all.held[m.cookie] = s; m.kind == pass {
		s.holder, all.waiting = nil, append(all.waiting, s)
	}
}

func (all *sockets) drop(w *worker, cookie uint64) {
	s := all.held[cookie]
	if s == nil || s.holder != w {
		return
	}
	if s.offered {
		all.offered--
	}
	closeAll(s.fd)
	s.arena.release()
	delete(all.held, cookie)
}

// orphan has the sockets of a worker that has ended wait for another, and returns their number.
func (all *sockets) orphan(w *worker) (n int) {
	for _, s := range all.held {
		if s.holder != w {
			continue
		}
		if s.offered {
			all.offered--
		}
		s.holder, s.offered, all.waiting = nil, false, append(all.waiting, s)
		n++
	}
	return n
}

func (all *sockets) offer(to *worker) {
	for to != nil && all.waits() && all.offered < maxOffered {
		s := all.waiting[0]
		if send(to.channel, message{kind: offer, cookie: s.cookie, cell: s.cell, number: s.arena.number, fds: []int{s.fd, s.arena.fd}}, false) != nil {
			return // it has ended, or has much to answer
		}
		s.holder, s.offered, all.waiting[0], all.waiting = to, true, nil, all.waiting[1:]
		all.offered++
	}
}
