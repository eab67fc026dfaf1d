package keeper

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/proxy/checkpoint"
)

const (
	tick = 250 * time.Millisecond
	// hungTicks is how long a worker's loop may stand still. Ticks are counted, so that a pause of the whole host is no hang.
	hungTicks = 20
	// batchPause lets logins and logouts gather, so that they do not each wake the keeper. A message is safe once it is sent.
	batchPause = 10 * time.Millisecond
	// startGap is the least time between two starts of a worker, and grows with each that fails to serve.
	startGap = 50 * time.Millisecond
	// maxFailedStarts end the proxy, so that its clients go elsewhere.
	maxFailedStarts = 8
)

// StartError says that the first worker has ended before it served, and has said why.
type StartError struct{ Status int }

func (e StartError) Error() string { return fmt.Sprint("the worker ended with status ", e.Status) }

// worker is the keeper's view of one.
type worker struct {
	pid, channel int
	arena        *arena
	format       uint32 // in which it hands over
	served       bool   // it does, or has
	turns        uint64
	stillFor     int // ticks
	oomKills     int // when it came
}

// keeper runs on one goroutine, and waits only in poll.
type keeper struct {
	log      *slog.Logger
	receiver receiver
	door     [2]int // in and out
	wake     int    // readable when signals has one
	signals  chan os.Signal
	relief   relief

	workers  []*worker
	serving  *worker
	files    map[string]int // what the next worker is given; nil until one has served
	previous *arena
	sockets  sockets

	starting     int // the PID of a worker that has yet to serve
	startedAt    time.Time
	failedStarts int
	owed         []syscall.Signal // to the next that serves
	upgrading    bool

	closed   bool // the listener is
	stopping bool // the workers have been told to

	stopSignal syscall.Signal
	result     error
}

// Run is the keeper. It returns once ctx has ended or the proxy was told to stop, and the workers are gone.
// path is that of the configuration, by which two starts of one proxy know each other.
func Run(ctx context.Context, path string, log *slog.Logger) error {
	k := &keeper{log: log, signals: make(chan os.Signal, 16), relief: relief{address: reliefAddress(path), listener: -1}, sockets: sockets{held: map[uint64]*socket{}}}
	if err := k.catchSignals(ctx); err != nil {
		return err
	}
	if err := k.begin(); err != nil {
		return err
	}
	for nextTick, busy := time.Now().Add(tick), true; ; {
		k.poll(time.Until(nextTick), busy)
		signals := k.caught() // first, since whoever sent one may have known of what is heard next
		if k.admit(); slices.Contains(signals, syscall.SIGKILL) {
			return k.killAll()
		}
		busy = k.listen()
		k.actOn(signals)
		if time.Now().After(nextTick) {
			nextTick = time.Now().Add(tick)
			k.findHung()
		}
		k.replace()
		k.adopt()
		k.sockets.offer(k.serving)
		if len(k.workers) == 0 && k.starting == 0 && (k.result != nil || k.stopping && !k.sockets.waits()) {
			return k.result
		}
		if k.tendRelief() {
			return nil
		}
	}
}

func (k *keeper) catchSignals(ctx context.Context) (err error) {
	if k.wake, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	caught := make(chan os.Signal, 16)
	signal.Notify(caught, syscall.SIGHUP, syscall.SIGUSR2, syscall.SIGINT, syscall.SIGCHLD)
	again := make(chan os.Signal, 1)
	signal.Notify(again, syscall.SIGTERM)
	context.AfterFunc(ctx, func() {
		caught <- syscall.SIGTERM
		if time.Sleep(time.Second); len(again) > 0 { // one request to stop often arrives twice
			<-again
		}
		<-again
		caught <- syscall.SIGKILL
	})
	go func() {
		for s := range caught {
			k.signals <- s
			_, _ = unix.Write(k.wake, binary.NativeEndian.AppendUint64(nil, 1)) // fails only when the counter is full
		}
	}()
	// A worker's successor stays among the keeper's descendants when that worker has gone.
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
}

// begin finds the workers that are there already, or starts the first.
func (k *keeper) begin() (err error) {
	k.startedAt = time.Now()
	if files, standsIn := os.LookupEnv(standInVariable); standsIn {
		takeName()
		k.door = [2]int{firstFile - 1, firstFile}
		unix.CloseOnExec(k.door[0])
		unix.CloseOnExec(k.door[1])
		if files == withRelief {
			k.relief.listener = firstFile + 1
			unix.CloseOnExec(k.relief.listener)
		}
		if !k.standIn() {
			k.relief.adoptAt = time.Now().Add(reliefPatience)
		}
		return nil
	}
	if format, succeeds := os.LookupEnv(HandoverVariable); succeeds { // any later one starts a worker
		return fmt.Errorf("the running process hands over in format %s and has no keeper, so this release cannot take over; restart it instead", format)
	}
	if k.relieve() {
		return nil
	}
	if k.door[0], k.door[1], err = socketPair(); err != nil {
		return err
	}
	return k.startAfresh(-1)
}

// startAfresh runs a worker of this release, which reads the configuration.
func (k *keeper) startAfresh(channel int, variables ...string) error {
	self, err := unix.Open("/proc/self/exe", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open this program: %w", err)
	}
	defer closeAll(self)
	return k.start(map[string]int{executable: self}, channel, variables...)
}

// start runs a worker from the executable among the files, whatever has been installed since.
func (k *keeper) start(files map[string]int, channel int, variables ...string) (err error) {
	names, fds := []string{executable, doorIn, doorOut}, []uintptr{0, 1, 2, uintptr(channel), uintptr(files[executable]), uintptr(k.door[0]), uintptr(k.door[1])}
	add := func(name string, fd int) { names, fds = append(names, name), append(fds, uintptr(fd)) }
	for name, fd := range files {
		if name != executable {
			add(name, fd)
		}
	}
	if k.previous != nil && channel < 0 {
		add(previous, k.previous.fd)
	}
	if k.closed || k.stopping {
		add(stopped, k.wake)
	}
	variables = append(variables, workerVariable+"="+strings.Join(names, "\n"), starterVariable+"="+strconv.Itoa(os.Getpid()))
	k.startedAt = time.Now()
	k.starting, err = syscall.ForkExec("/proc/self/fd/"+strconv.Itoa(firstFile), os.Args, &syscall.ProcAttr{Env: append(Environment(false), variables...), Files: fds})
	if err != nil {
		return fmt.Errorf("start a worker: %w", err)
	}
	return nil
}

// poll waits for something to do. After a batch it first waits for the next to gather, unless a worker ends.
func (k *keeper) poll(limit time.Duration, gather bool) {
	events := int16(unix.POLLIN)
	if gather && len(k.workers) == 1 && k.serving != nil && !k.sockets.moving() {
		events, limit = 0, batchPause
	}
	if k.lacksWorker() {
		limit = min(limit, startGap/5)
	}
	fds := append([]unix.PollFd{{Fd: int32(k.wake), Events: unix.POLLIN}, {Fd: int32(k.door[1]), Events: unix.POLLIN}}, k.relief.polled(k.files)...)
	for _, w := range k.workers {
		fds = append(fds, unix.PollFd{Fd: int32(w.channel), Events: events})
	}
	_, _ = unix.Poll(fds, int(max(0, limit.Milliseconds()+1))) // whatever has ended it, everything is looked at
}

func (k *keeper) caught() (signals []syscall.Signal) {
	_, _ = unix.Read(k.wake, make([]byte, 8)) // it may be empty
	for len(k.signals) > 0 {
		signals = append(signals, (<-k.signals).(syscall.Signal))
	}
	return signals
}

func (k *keeper) actOn(signals []syscall.Signal) {
	for _, s := range signals {
		switch {
		case s == syscall.SIGCHLD:
			k.reap()
		case s == syscall.SIGTERM, s == syscall.SIGINT:
			k.stop(s)
		case k.serving == nil:
			k.owed = append(k.owed, s)
		default:
			// A successor may have read its configuration before the change that is being signalled.
			if k.upgrading = k.upgrading || s == syscall.SIGUSR2; k.upgrading && s == syscall.SIGHUP {
				k.owed = []syscall.Signal{s}
			}
			k.serving.signal(s)
		}
	}
}

func (w *worker) signal(s syscall.Signal) { _ = unix.Kill(w.pid, s) } // it may have just ended

// stop sends SIGTERM only once, since a second would kill a worker of an earlier release. SIGINT hurries a drain.
func (k *keeper) stop(s syscall.Signal) {
	if !k.stopping || s == syscall.SIGINT {
		k.stopping, k.stopSignal = true, s
		for _, w := range k.workers {
			w.signal(s)
		}
	}
}

// killAll follows a second SIGTERM. A worker would take the keeper's own end for an accident, and replace it.
func (k *keeper) killAll() error {
	for _, w := range k.workers {
		w.signal(syscall.SIGKILL)
	}
	return errors.New("a second signal has cut the drain short")
}

func (k *keeper) reap() {
	for {
		var status unix.WaitStatus
		pid, _ := unix.Wait4(-1, &status, unix.WNOHANG, nil) // there may be no child
		if pid <= 0 {
			return
		}
		if status.Signaled() {
			k.log.Error("a worker has died", "pid", pid, "signal", status.Signal().String())
		}
		for _, w := range k.workers {
			if w.pid == pid {
				w.noteCause(status)
			}
		}
		if pid != k.starting {
			continue
		}
		k.admit()
		if k.listen(); pid != k.starting { // it had served
			continue
		}
		if k.starting = 0; k.files == nil && !k.stopping {
			k.result = StartError{max(1, status.ExitStatus())}
		} else if !status.Signaled() || status.Signal() != syscall.SIGKILL { // that is not its own doing
			k.failedStarts++
		}
	}
}

// admit takes in the workers that are at the door.
func (k *keeper) admit() {
	for {
		m, err := k.receiver.receive(k.door[1], false)
		if err != nil {
			return
		}
		if m.kind != hello || len(m.fds) != 2 {
			closeAll(m.fds...)
			continue
		}
		w := &worker{pid: int(m.number), channel: m.fds[0], arena: k.sockets.newArena(m.fds[1]), oomKills: oomKills()}
		if k.workers = append(k.workers, w); k.stopping && w.pid != k.starting {
			w.signal(k.stopSignal)
		}
	}
}

// listen acts on all that the workers have sent, and reports whether there was any.
func (k *keeper) listen() (heard bool) {
	k.workers = slices.DeleteFunc(k.workers, func(w *worker) bool {
		for {
			m, err := k.receiver.receive(w.channel, false)
			if errors.Is(err, unix.EAGAIN) {
				return false
			} else if err != nil {
				k.lose(w)
				return true
			}
			heard = true
			k.hear(w, m)
		}
	})
	return heard
}

func (k *keeper) hear(w *worker, m message) {
	switch {
	case (m.kind == keep || m.kind == pass) && len(m.fds) == 1:
		k.sockets.keep(w, m)
		return
	case m.kind == keep, m.kind == drop:
		k.sockets.drop(w, m.cookie)
	case m.kind == serve && len(m.fds) == len(m.names):
		k.appoint(w, m)
		return
	case m.kind == retire:
		if w.served = true; k.serving == w {
			k.serving = nil
		}
	case m.kind == stop && k.serving == w && len(m.names) == 1:
		if listener, held := k.files[m.names[0]]; held {
			_ = unix.Shutdown(listener, unix.SHUT_RDWR) // fails if it has been; a successor can still take it
		}
		k.closed = true
	}
	closeAll(m.fds...)
}

func (k *keeper) appoint(w *worker, m message) {
	for _, fd := range k.files {
		closeAll(fd)
	}
	k.files = map[string]int{}
	for i, name := range m.names {
		k.files[name] = m.fds[i]
	}
	k.previous.release()
	w.format = m.number
	if k.serving, k.previous, w.served = w, w.arena.use(), true; w.pid == k.starting {
		if k.starting = 0; k.stopping {
			w.signal(k.stopSignal)
		}
	}
	for _, s := range k.owed {
		w.signal(s)
	}
	k.owed, k.upgrading, k.failedStarts = nil, false, 0
}

// lose follows the end of a worker's channel. That closes only when its last thread has ended, so it can use no socket again.
func (k *keeper) lose(w *worker) {
	closeAll(w.channel)
	w.noteCause(exitStatus(w.pid))
	if n := k.sockets.orphan(w); n > 0 || k.serving == w && !k.closed && !k.stopping {
		k.log.Error("a worker has ended; another takes its connections", "pid", w.pid, "connections", n)
	}
	if w.arena.release(); k.serving == w {
		k.serving = nil
	}
}

// lacksWorker is false while one is on its way, as in an upgrade.
func (k *keeper) lacksWorker() bool {
	return k.serving == nil && k.starting == 0 && k.result == nil && !slices.ContainsFunc(k.workers, func(w *worker) bool { return !w.served })
}

func (k *keeper) replace() {
	switch {
	case !k.lacksWorker():
	case (k.closed || k.stopping) && !k.sockets.waits():
		k.stop(syscall.SIGTERM)
	case k.files == nil:
		if time.Since(k.startedAt) > hungTicks*tick {
			k.result = errors.New("no worker has come to this keeper")
			k.stop(syscall.SIGTERM)
		}
	case k.failedStarts >= maxFailedStarts:
		k.result = fmt.Errorf("%d workers in a row have failed to start", k.failedStarts)
		k.stop(syscall.SIGTERM)
	case time.Since(k.startedAt) >= startGap<<min(k.failedStarts, 4):
		k.relief.adoptAt = time.Time{}
		if err := k.start(k.files, -1); err != nil {
			k.log.Error("cannot replace the worker", "error", err)
			k.failedStarts++
		}
	}
}

// findHung has a worker print its stacks, which ends it, and kills one that does not.
func (k *keeper) findHung() {
	for _, w := range k.workers {
		var count [8]byte
		_, _ = unix.Pread(w.arena.fd, count[:], checkpoint.TurnsAt) // the file is that long
		turns := binary.LittleEndian.Uint64(count[:])
		if w.stillFor++; turns != w.turns {
			w.turns, w.stillFor = turns, 0
		}
		switch w.stillFor {
		case hungTicks:
			k.log.Error("a worker hangs, and is ended", "pid", w.pid, "for", hungTicks*tick)
			w.signal(syscall.SIGQUIT)
		case hungTicks + 1:
			w.signal(syscall.SIGKILL)
		}
	}
}
