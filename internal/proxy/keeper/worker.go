package keeper

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/proxy/checkpoint"
)

const (
	// retryPause follows a message that the keeper had no room for, or a stand-in that failed.
	retryPause = 50 * time.Millisecond
	// standInPause lets whoever kills all of a proxy's processes, one after another, get to the last.
	standInPause = 100 * time.Millisecond
)

var errKeeperEnded = errors.New("the keeper has ended")

// Inheritance returns the files that the keeper has started this worker with, by name.
func Inheritance() map[string]*os.File {
	takeName()
	files := map[string]*os.File{}
	for name := range strings.SplitSeq(os.Getenv(workerVariable), "\n") {
		if name != "" {
			fd := firstFile + len(files)
			unix.CloseOnExec(fd)
			files[name] = os.NewFile(uintptr(fd), name)
		}
	}
	return files
}

// Offer is a connection that another worker has had. It must be answered by Keep or Drop.
type Offer struct {
	Cookie uint64
	Socket int // the receiver's to close
	Cell   uint32
	// Arena is shared by offers that follow each other, and is nil if it cannot be read.
	Arena *checkpoint.Source
}

// Events are called on one goroutine.
type Events struct {
	Offer func(Offer)
	// Release says that no more offers are of the last one's arena, for now. It is to call unmap when it is done with those.
	Release func(unmap func())
	// Replaced says that there is a new keeper, which must be given every socket.
	Replaced func()
	// Succeed gives the handover channel of a successor that the keeper has started.
	Succeed func(pid int, channel *os.File)
}

// Worker is a worker's link to the keeper.
type Worker struct {
	Arena *checkpoint.Arena
	// Previous is the Settings of the worker that this one replaces after its death, or nil.
	Previous []byte
	// Stopping says that this worker is only to finish that one's connections.
	Stopping bool

	log       *slog.Logger
	arenaFile *os.File
	door      [2]*os.File
	self      *os.File

	mu       sync.Mutex
	channel  int
	role     []message // what a new keeper must be told; the last is retire or stop if there has been one
	drops    []uint64  // that are yet to be sent
	keepers  int       // that it has enlisted with
	transit  transit
	serves   bool
	unproven bool // the keeper has started it, and it has yet to serve
}

// Join takes the keeper's own from the inherited files, and reports to it.
func Join(take func(name string) *os.File) (w *Worker, err error) {
	w = &Worker{door: [2]*os.File{take(doorIn), take(doorOut)}, Stopping: closed(take(stopped)), unproven: closed(take(executable))}
	if w.door[0] == nil || w.door[1] == nil {
		return nil, fmt.Errorf("%s is set, but there is no keeper", workerVariable)
	}
	signal.Notify(make(chan os.Signal, 1), unix.SIGTERM) // a new keeper may repeat it, and cuts a drain short by SIGKILL
	go growFileTable(int(w.door[0].Fd()))
	if last := take(previous); last != nil {
		if source, unmap, err := checkpoint.Open(int(last.Fd())); err == nil {
			w.Previous, _ = source.Settings() // without them it starts as a new proxy does
			unmap()
		}
		last.Close()
	}
	self, err := unix.Open("/proc/self/exe", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open this program: %w", err)
	}
	w.self = os.NewFile(uintptr(self), executable)
	if w.Arena, w.arenaFile, err = checkpoint.Create(); err != nil {
		return nil, err
	}
	return w, w.enlist()
}

// closed closes a file, and reports whether there was one.
func closed(file *os.File) bool { return file != nil && file.Close() == nil }

// growFileTable does it in one step. Each doubling waits for all of the kernel's processors, some 20 ms.
func growFileTable(fd int) {
	if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 8<<10); err == nil {
		closeAll(high)
	}
}

// enlist sends a new channel through the door, where it waits if there is no keeper yet. It needs mu, or no other goroutine.
func (w *Worker) enlist() error {
	near, far, err := socketPair()
	if err != nil {
		return err
	}
	defer closeAll(far)
	w.channel, w.drops, w.keepers = near, nil, w.keepers+1
	for _, m := range slices.Concat(w.role, w.transit.passed) {
		err = errors.Join(err, send(near, m, true))
	}
	return errors.Join(err, send(int(w.door[0].Fd()), message{kind: hello, number: uint32(os.Getpid()), fds: []int{far, int(w.arenaFile.Fd())}}, true))
}

// Door returns the files that a successor must be given, by name.
func (w *Worker) Door() map[string]syscall.Conn {
	return map[string]syscall.Conn{doorIn: w.door[0], doorOut: w.door[1]}
}

// Serve says that this worker takes new clients, and gives the keeper what the next would need.
func (w *Worker) Serve(format uint32, files map[string]syscall.Conn) error {
	// Its channel would not tell, if that keeper has died before it took the other end from the door.
	if starter := os.Getenv(starterVariable); starter != "" && starter != strconv.Itoa(os.Getppid()) {
		return errKeeperEnded
	}
	m := message{kind: serve, number: format, names: []string{executable}, fds: []int{int(w.self.Fd())}}
	for name, file := range files {
		// A copy, since a later keeper needs it too, and Fd would make a socket blocking.
		raw, err := file.SyscallConn()
		var fd int
		var dupErr error
		if err == nil {
			err = raw.Control(func(own uintptr) { fd, dupErr = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
		}
		if err = errors.Join(err, dupErr); err != nil {
			return fmt.Errorf("give the keeper %s: %w", name, err)
		}
		m.names, m.fds = append(m.names, name), append(m.fds, fd)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unproven, w.serves = false, true
	w.tell(m)
	return nil
}

// Retire says that a successor serves.
func (w *Worker) Retire() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.forgetRole()
	w.tell(message{kind: retire})
}

// Stop says that the proxy is stopping, and has the listener of that name closed in every process.
func (w *Worker) Stop(listener string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tell(message{kind: stop, names: []string{listener}})
}

// tell needs mu. It waits without that for a keeper that has no room, or the loop would too.
func (w *Worker) tell(m message) {
	w.role = append(w.role, m)
	for keepers := w.keepers; keepers == w.keepers && errors.Is(send(w.channel, m, false), unix.EAGAIN); {
		w.mu.Unlock()
		time.Sleep(retryPause)
		w.mu.Lock()
	}
}

func (w *Worker) try(m message) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return send(w.channel, m, false) == nil
}

// Keep is for netloop.Keeper.
func (w *Worker) Keep(cookie uint64, cell uint32, fd int) bool {
	return w.try(message{kind: keep, cookie: cookie, cell: cell, fds: []int{fd}})
}

// Drop is for netloop.Keeper.
func (w *Worker) Drop(cookie uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.transit.noteDropped(cookie)
	if w.drops = append(w.drops, cookie); len(w.drops) == 1 {
		w.sendDrops()
	}
}

// sendDrops needs mu.
func (w *Worker) sendDrops() {
	for ; len(w.drops) > 0; w.drops = w.drops[1:] {
		if errors.Is(send(w.channel, message{kind: drop, cookie: w.drops[0]}, false), unix.EAGAIN) {
			time.AfterFunc(batchPause, func() {
				w.mu.Lock()
				defer w.mu.Unlock()
				w.sendDrops()
			})
			return
		}
	}
}

// Finish comes before an orderly exit. The keeper would take a socket that it has not heard the end of for a live one.
// The listeners are closed by hand, since the keeper may see the channel end, and exit, before the kernel has come to them.
func (w *Worker) Finish() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for giveUp := time.Now().Add(hungTicks * tick / 2); len(w.drops) > 0 && time.Now().Before(giveUp); {
		w.mu.Unlock()
		time.Sleep(batchPause)
		w.mu.Lock()
	}
	w.forgetRole()
}

// forgetRole needs mu.
func (w *Worker) forgetRole() {
	if len(w.role) > 0 && w.role[0].kind == serve {
		closeAll(w.role[0].fds[1:]...)
	}
	w.role, w.serves = nil, false
}

// Run takes the keeper's offers, and replaces a keeper that dies. It returns only if the worker is to end at once:
// the keeper that started it has died before it served.
func (w *Worker) Run(path string, log *slog.Logger, events Events) error {
	w.log = log
	for {
		w.mu.Lock()
		channel := w.channel
		w.mu.Unlock()
		relieved := w.takeOffers(channel, events)
		w.mu.Lock()
		err := errKeeperEnded
		if !w.unproven {
			err = w.enlist()
			closeAll(channel)
		}
		replaces, keepers := w.serves && !relieved, w.keepers
		w.mu.Unlock()
		if err != nil {
			return err
		}
		if events.Replaced(); replaces {
			go w.runStandIn(keepers, reliefAddress(path))
		}
	}
}

// takeOffers reports whether the keeper has said that another follows it.
func (w *Worker) takeOffers(channel int, events Events) (followed bool) {
	const linger = 1000 // milliseconds for which an arena stays mapped without an offer
	var r receiver
	var source *checkpoint.Source
	var number uint32
	var unmap func()
	release := func() {
		if unmap != nil {
			events.Release(unmap)
		}
		source, number, unmap = nil, 0, nil
	}
	defer release()
	for {
		m, err := r.receive(channel, unmap == nil)
		switch {
		case errors.Is(err, unix.EAGAIN):
			if n, err := unix.Poll([]unix.PollFd{{Fd: int32(channel), Events: unix.POLLIN}}, linger); n == 0 && err == nil {
				release()
			}
		case err != nil:
			return followed
		case m.kind == offer && w.repeated(m.cookie):
			closeAll(m.fds...)
		case m.kind == offer && len(m.fds) == 2:
			if m.number != number {
				release()
				if source, unmap, err = checkpoint.Open(m.fds[1]); err != nil {
					w.log.Error("cannot read another worker's checkpoints", "error", err)
				}
				number = m.number
			}
			closeAll(m.fds[1])
			events.Offer(Offer{m.cookie, m.fds[0], m.cell, source})
		case m.kind == offer:
			w.log.Error("cannot take over a session", "error", "too many open files")
			closeAll(m.fds...)
			w.Drop(m.cookie)
		case m.kind == succeed && len(m.fds) == 1:
			events.Succeed(int(m.number), os.NewFile(uintptr(m.fds[0]), "successor"))
		default:
			followed = followed || m.kind == relieved
			closeAll(m.fds...)
		}
	}
}

// runStandIn starts another if one ends before it has taken the channel from the door.
func (w *Worker) runStandIn(keepers int, relief *unix.SockaddrUnix) {
	for current := true; current; {
		cmd := &exec.Cmd{
			Path: "/proc/self/exe", Args: os.Args, Env: append(Environment(false), standInVariable+"="),
			Stdout: os.Stdout, Stderr: os.Stderr, ExtraFiles: w.door[:],
		}
		// Here, since the supervisor's new process may start sooner than the stand-in.
		listener := os.NewFile(uintptr(listenForRelief(relief, w.log)), "relief")
		if listener != nil {
			cmd.Env, cmd.ExtraFiles = append(cmd.Env, standInVariable+"="+withRelief), append(cmd.ExtraFiles, listener)
		}
		time.Sleep(standInPause)
		err := cmd.Start()
		if closed(listener); err == nil {
			err = cmd.Wait()
		}
		if err == nil {
			return
		}
		w.log.Error("the keeper that stood in has ended", "error", err)
		time.Sleep(4 * retryPause)
		w.mu.Lock()
		current = w.keepers == keepers
		w.mu.Unlock()
	}
}
