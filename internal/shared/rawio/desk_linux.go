//go:build !race

package rawio

import (
	"errors"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Lend has the desk serve a connection that has been set apart, until its seat says Leave.
// It returns at once for any other, and if there is no descriptor to be had.
func (d *Desk[Guest]) Lend(c net.Conn, guest Guest) {
	raw := unwrap(c)
	if raw == nil || raw.apart == nil || !raw.apart.setLent(true) {
		return
	}
	defer raw.apart.setLent(false)
	seat := &Seat[Guest]{Guest: guest, fd: raw.apart.fd, back: make(chan struct{})}
	if d.seat(seat) == nil {
		<-seat.back
	}
}

func (d *Desk[Guest]) seat(s *Seat[Guest]) (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	watch := func() error {
		return unix.EpollCtl(d.epoll, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(s.fd)})
	}
	if d.seats != nil {
		if err = watch(); err == nil {
			d.seats[int32(s.fd)] = s
		}
		return err
	}
	if d.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	var b *bell
	if err = watch(); err == nil {
		b, err = newBell(d.epoll)
	}
	if err != nil {
		return errors.Join(err, unix.Close(d.epoll))
	}
	d.seats = map[int32]*Seat[Guest]{int32(s.fd): s}
	go d.run(d.epoll, b)
	return nil
}

// run ends with the last seat.
func (d *Desk[Guest]) run(epoll int, b *bell) {
	defer unix.Close(epoll)
	defer b.file.Close()
	events := make([]unix.EpollEvent, 64)
	var ready []*Seat[Guest]
	var due time.Time
	for busy := false; ; {
		if rest := time.Until(due); rest > 0 {
			keepProcessor(-1, rest)
		}
		if began := time.Now(); !busy || !awaitBriefly(epoll) {
			_ = b.await() // its file is open, and has no deadline
			if busy = time.Since(began) < briefWait; busy {
				runtime.Gosched() // this thread has left the runtime's poller, and another must take its place
			}
		}
		d.mu.Lock()
		ready = ready[:0]
		for _, event := range poll(epoll, events) {
			ready = append(ready, d.seats[event.Fd])
		}
		d.mu.Unlock()
		if due = time.Now().Add(d.Serve(ready)); !d.dismiss(ready) {
			return
		}
	}
}

// dismiss gives back those that are to leave, and reports whether any seat is left.
func (d *Desk[Guest]) dismiss(served []*Seat[Guest]) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, seat := range served {
		if seat.Leave {
			_ = unix.EpollCtl(d.epoll, unix.EPOLL_CTL_DEL, seat.fd, nil) // it is there
			delete(d.seats, int32(seat.fd))
			close(seat.back)
		}
	}
	if len(d.seats) == 0 {
		d.seats = nil
	}
	return d.seats != nil
}
