package netloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEvents   = 1024 // per poll; the kernel serves the rest first next time
	shortSleep  = 50 * time.Millisecond
	maxSleep    = time.Hour
	silentLimit = 5 * time.Second
)

// epoll is the Linux driver. Sockets are level-triggered, so one read per
// event is enough and a busy peer cannot starve the others.
type epoll struct {
	loop                *Loop
	fd, wakeFD, timerFD int
	serversFD           int // a second set, of the dialled and the favoured sockets, which is polled while there is a backlog

	listeners  map[int]*epollListener // by descriptor
	links      []*epollLink           // by descriptor
	generation int32
	polls      uint64
	events     []unix.EpollEvent
	backlog    backlog
	input      []byte
	courier    chan []parcel // nil until it is first needed

	started time.Time
	alarm   time.Duration // when timerFD fires, since started; zero if it has

	dialled     map[*epollLink]struct{}
	silentLimit time.Duration
	nextSweep   time.Duration
}

func newNativeDriver(l *Loop) (driver, error) {
	e := &epoll{
		loop: l, listeners: map[int]*epollListener{},
		events: make([]unix.EpollEvent, maxEvents), input: make([]byte, readSize),
		started: time.Now(), dialled: map[*epollLink]struct{}{}, silentLimit: silentLimit,
	}
	var errs [6]error
	e.fd, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	e.serversFD, errs[5] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	e.wakeFD, errs[1] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	e.timerFD, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	// Edge-triggered, so that neither has to be read.
	for i, fd := range []int{e.wakeFD, e.timerFD} {
		errs[3+i] = unix.EpollCtl(e.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)})
	}
	if err := errors.Join(errs[:]...); err != nil {
		e.close()
		return nil, fmt.Errorf("set up epoll: %w", err)
	}
	return e, nil
}

func (e *epoll) close() {
	if e.courier != nil {
		close(e.courier)
	}
	for _, fd := range []int{e.fd, e.serversFD, e.wakeFD, e.timerFD} {
		_ = unix.Close(fd)
	}
}

func (e *epoll) wake() {
	var one [8]byte
	binary.NativeEndian.PutUint64(one[:], 1)
	_, _ = unix.Write(e.wakeFD, one[:]) // fails only when the counter is full
}

// attach moves the socket out of the Go runtime's poller, by way of a duplicate.
func (e *epoll) attach(c *Conn, s *socket) (link, error) {
	defer func() { _ = s.Close() }()
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var own int
	var dupErr error
	err = raw.Control(func(fd uintptr) { own, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, dupErr); err != nil {
		return nil, fmt.Errorf("adopt a socket: %w", err)
	}
	k, err := e.watch(c, own, s.dialled)
	if err != nil {
		return nil, err
	}
	if s.dialled {
		e.dialled[k] = struct{}{}
	}
	return k, nil
}

// watch makes fd the socket of c, and closes it on failure.
func (e *epoll) watch(c *Conn, fd int, dialled bool) (*epollLink, error) {
	e.generation++
	k := &epollLink{epoll: e, conn: c, fd: fd, generation: e.generation, dialled: dialled}
	k.watching = k.wanted()
	if err := k.control(unix.EPOLL_CTL_ADD); err != nil {
		_ = unix.Close(fd)
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	if missing := fd + 1 - len(e.links); missing > 0 {
		e.links = append(e.links, make([]*epollLink, missing)...)
	}
	e.links[fd] = k
	return k, nil
}

func (e *epoll) wait(d time.Duration) error {
	now := time.Since(e.started)
	if len(e.dialled) > 0 {
		if now >= e.nextSweep {
			e.sweep()
			e.nextSweep = now + e.silentLimit/8
		}
		d = min(d, e.nextSweep-now)
	}
	set, timeout := e.fd, 0
	if !e.backlog.empty() {
		set = e.serversFD
	} else if d > 0 {
		timeout = -1
		if err := e.setAlarm(now, min(d, maxSleep)); err != nil {
			return err
		}
	}
	n, err := e.poll(set, timeout, timeout != 0 && d > shortSleep)
	if errors.Is(err, unix.EINTR) {
		return nil
	} else if err != nil {
		return os.NewSyscallError("epoll_wait", err)
	}
	if e.loop.awake(); set == e.fd {
		began := now
		now = time.Since(e.started)
		e.loop.busy.woke(began, now, timeout != 0)
		e.polls++
		e.backlog.begin(now)
	}
	for _, event := range e.events[:n] {
		if k := e.linkOf(event); k != nil && (k.dialled || k.favoured) {
			k.favoured = false
			k.ready(event.Events)
		} else if k != nil {
			if set == e.fd {
				e.backlog.events = append(e.backlog.events, event)
			}
		} else if fd := int(event.Fd); fd == e.timerFD {
			e.alarm = 0
		} else if k := e.listeners[fd]; k != nil {
			k.accept()
		}
	}
	for _, event := range e.backlog.take(now) {
		if k := e.linkOf(event); k != nil {
			k.ready(event.Events)
		}
	}
	return nil
}

// linkOf returns nil if the event is no connection's, or that has been closed since.
func (e *epoll) linkOf(event unix.EpollEvent) *epollLink {
	if fd := int(event.Fd); fd < len(e.links) && e.links[fd] != nil && e.links[fd].generation == event.Pad {
		return e.links[fd]
	}
	return nil
}

// poll keeps its processor, unless the wait may be long. Each time that the loop
// gives it up or has it taken, the runtime's monitor thread wakes some fifty times
// in a row. The runtime can still interrupt the wait by a signal.
func (e *epoll) poll(set, timeout int, long bool) (int, error) {
	if long {
		return unix.EpollWait(set, e.events, timeout)
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&e.events[0])), uintptr(len(e.events)), uintptr(timeout), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// setAlarm leaves an earlier alarm alone: one needless turn costs less than
// programming a timer before every sleep.
func (e *epoll) setAlarm(now, d time.Duration) error {
	if e.alarm != 0 && e.alarm <= now+d {
		return nil
	}
	e.alarm = now + d
	return os.NewSyscallError("timerfd_settime",
		unix.TimerfdSettime(e.timerFD, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil))
}

// sweep fails the dialled sockets whose peer no longer acknowledges. Keepalive
// covers only those with nothing in flight. TCP_USER_TIMEOUT would also end a
// healthy server that is not reading, such as a COPY that waits for a lock.
func (e *epoll) sweep() {
	for k := range e.dialled {
		info, err := unix.GetsockoptTCPInfo(k.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			continue // not TCP
		}
		unanswered := info.Retransmits > 0 || min(info.Probes, k.probes) > 1 // the latest may have only just left
		k.probes = info.Probes
		if unanswered && time.Duration(info.Last_ack_recv)*time.Millisecond >= e.silentLimit {
			k.fail()
		}
	}
}

type epollLink struct {
	epoll      *epoll
	conn       *Conn
	fd         int
	generation int32  // tells an event for an earlier owner of fd
	watching   uint32 // zero when not registered

	dialled, paused, blocked, ended, failed bool
	favoured, amongServers                  bool // see favour

	probes uint8   // as of the last sweep
	parcel *parcel // has the output of the last turn, if that was sent aside
}

func (k *epollLink) ready(events uint32) {
	const broken = unix.EPOLLHUP | unix.EPOLLERR
	k.conn.settle()
	if k.blocked && events&(unix.EPOLLOUT|broken) != 0 {
		k.blocked = false
		k.conn.writable()
	}
	hungUp := events&(unix.EPOLLRDHUP|broken) != 0
	if !k.ended && (hungUp || !k.paused && events&unix.EPOLLIN != 0) {
		// A goodbye often comes with the end of the input, which spares the lingering.
		if k.receive(); hungUp && !k.ended && k.conn.state == closing {
			k.receive()
		}
	} else if k.paused && events&unix.EPOLLIN != 0 {
		k.update()
	}
}

func (k *epollLink) receive() {
	input, kept := k.epoll.input, k.conn.kept
	if kept != nil {
		if input = kept.slot.Intake(len(input)); input == nil {
			return // the socket is ready again in the next turn
		}
	}
	n, errno := k.read(input)
	switch {
	case errno == unix.EAGAIN || errno == unix.EINTR:
	case errno == 0 && n > 0:
		if kept != nil {
			k.conn.took(input[:n])
		}
		k.conn.received(input[:n])
	default:
		k.ended, k.conn.hungUp = true, errno == 0 && !k.failed && k.conn.state == open
		k.update()
		k.conn.ended()
	}
}

func (k *epollLink) send(p []byte) (int, error) {
	var n int
	var errno unix.Errno
	if aside := k.parcel; aside != nil {
		k.parcel = nil
		n, errno = aside.result()
	} else {
		n, errno = k.write(p)
		k.favour()
	}
	if errno == unix.EAGAIN || errno == unix.EINTR {
		n = 0
	} else if errno != 0 {
		k.fail()
		k.update()
		return 0, errno
	}
	if k.blocked = n < len(p); k.blocked || k.watching&unix.EPOLLOUT != 0 {
		k.update()
	}
	return n, nil
}

// transfer skips the scheduler's bookkeeping, since the socket never blocks.
func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
	return int(n), errno
}

// fail makes the socket report the input that it holds, and then its end.
func (k *epollLink) fail() {
	k.failed = true
	_ = unix.Shutdown(k.fd, unix.SHUT_RDWR) // fails only if it is already down
}

// pause is lazy: most pauses end before more input comes, and cost no system call.
func (k *epollLink) pause(paused bool) {
	if k.paused = paused; !paused {
		k.update()
	}
}

func (k *epollLink) wanted() uint32 {
	var events uint32
	if !k.ended {
		events = unix.EPOLLRDHUP
		if !k.paused {
			events |= unix.EPOLLIN
		}
	}
	if k.blocked {
		events |= unix.EPOLLOUT
	}
	return events
}

func (k *epollLink) update() {
	wanted, op := k.wanted(), unix.EPOLL_CTL_MOD
	switch {
	case wanted == k.watching:
		return
	case wanted == 0:
		op = unix.EPOLL_CTL_DEL // a hang-up would be reported whatever the mask
	case k.watching == 0:
		op = unix.EPOLL_CTL_ADD
	}
	k.watching = wanted
	if k.control(op) != nil {
		k.fail()
	}
}

func (k *epollLink) control(op int) error {
	if err := k.controlIn(k.epoll.fd, op, k.watching); err != nil || !k.dialled {
		return err
	}
	return k.controlIn(k.epoll.serversFD, op, k.watching)
}

func (k *epollLink) controlIn(set, op int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(k.fd), Pad: k.generation}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(set), uintptr(op), uintptr(k.fd), uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// closeWrite makes a raw call, as close does: the scheduler would take the
// loop's processor away while the kernel delivers the FIN.
func (k *epollLink) tune(keepalive net.KeepAliveConfig, unacknowledged time.Duration) {
	_ = setKeepAlive(k.fd, keepalive)
	_ = unix.SetsockoptInt(k.fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledged.Milliseconds()))
}

func setKeepAlive(fd int, keepalive net.KeepAliveConfig) error {
	return errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(keepalive.Idle.Seconds())),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, int(keepalive.Interval.Seconds())),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepalive.Count),
	)
}

func (k *epollLink) closeWrite() {
	_, _, _ = unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(k.fd), unix.SHUT_WR, 0)
}

func (k *epollLink) close(reset bool) {
	// Closing alone would leave it registered while a forked child holds a copy.
	k.ended, k.blocked = true, false
	if k.update(); k.amongServers {
		_ = k.controlIn(k.epoll.serversFD, unix.EPOLL_CTL_DEL, 0)
	}
	if reset || k.failed {
		_ = unix.SetsockoptLinger(k.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(k.fd), 0, 0)
	k.epoll.links[k.fd] = nil
	delete(k.epoll.dialled, k)
}
