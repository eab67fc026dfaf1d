package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"holdfast/internal/agent/priority"
	"holdfast/internal/shared/wait"
)

const (
	// quitPatience is how long a server gets to tidy up after SIGQUIT.
	quitPatience = 50 * time.Millisecond
	// The end of the main process may be noticed this late, if the kernel is slow to report it. See Hurry.
	exitPollInterval, idleExitPollInterval = 10 * time.Millisecond, 250 * time.Millisecond
	hurryFor                               = time.Second
	// lockCheckEvery is how many processes are looked at between two looks at the lock.
	lockCheckEvery = 32
	// sparePatience is how long a spared program may outlive its server.
	sparePatience = 3 * time.Second
	// maxLogSize is the size at which the server's log replaces the one before it.
	maxLogSize = 64 << 20
)

// Process runs a server that outlives the agent, and accounts for every one of
// its processes.
//
// They all inherit one locked file as their standard input. The lock is free
// exactly when the last of them is gone, whoever their parent has become.
type Process struct {
	lockPath, logPath string
	exited            func()

	mu       sync.Mutex
	main     *os.Process // nil unless a server runs and is meant to
	instance string
	lastPID  int // of the latest main process
	spared   int // see Spare
	sparedAt time.Time

	hurried chan struct{}

	// locked is the file that they inherit, opened apart. It still tells of them if somebody removes its name.
	locked atomic.Pointer[os.File]

	killed bool // Kill has succeeded, and nothing was started since; only ops use it
}

// NewProcess keeps its files in dir, and calls exited when the main process
// ends other than through Stop or Shutdown.
func NewProcess(dir string, exited func()) *Process {
	return &Process{lockPath: filepath.Join(dir, "server.lock"), logPath: filepath.Join(dir, "server.log"), exited: exited, hurried: make(chan struct{}, 1)}
}

// Attach takes charge of a server that an earlier agent started. If there is
// none, it ends whatever that agent or its server left behind.
func (p *Process) Attach(ctx context.Context) error {
	if p.Instance() != "" || p.killed {
		return nil
	}
	text, _ := os.ReadFile(p.lockPath) // absent on a new disk
	pidText, _, _ := strings.Cut(string(text), " ")
	pid, err := strconv.Atoi(pidText)
	if err != nil || !p.owns(pid) {
		return p.Stop(ctx)
	}
	main, err := os.FindProcess(pid)
	if err != nil {
		return err
	}
	// An agent that has taken its predecessor's place has inherited its children.
	if above, err := os.FindProcess(parent(pid)); err == nil && above.Pid > 0 {
		go above.Wait() //nolint:errcheck // it fails unless that is a child
	}
	p.watch(main, string(text))
	return nil
}

// Start runs cmd as the server, with its output in the log.
func (p *Process) Start(cmd *exec.Cmd) error {
	return p.start(cmd, func() (*os.Process, error) { return cmd.Process, nil })
}

// StartBelow is Start for a command that runs the main process as its child, and ends by itself after the server.
func (p *Process) StartBelow(cmd *exec.Cmd, child func() (pid int, err error)) error {
	return p.start(cmd, func() (*os.Process, error) {
		go cmd.Wait() //nolint:errcheck // the main process is what is watched
		pid, err := child()
		if err != nil {
			return nil, err
		}
		return os.FindProcess(pid)
	})
}

func (p *Process) start(cmd *exec.Cmd, findMain func() (*os.Process, error)) error {
	lock, err := p.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	if cmd.Stdout == nil {
		cmd.Stdout = log
	}
	cmd.Stdin, cmd.Stderr, cmd.SysProcAttr.Setsid = lock, log, true
	if err := cmd.Start(); err != nil {
		return err
	}
	main, err := findMain()
	if err != nil {
		return err
	}
	instance := fmt.Sprintf("%d %s", main.Pid, rand.Text())
	p.watch(main, instance)
	_, err = lock.WriteAt([]byte(instance), 0)
	return err
}

// Run runs a tool that must have the data directory to itself, and returns its
// output. Like a server, it is ended by Stop if the agent dies first.
func (p *Process) Run(cmd *exec.Cmd) ([]byte, error) {
	lock, err := p.lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	cmd.Stdin = lock
	return Output(cmd)
}

// Output runs cmd, and puts the end of what it printed into any error.
func Output(cmd *exec.Cmd) ([]byte, error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	if cmd.Cancel != nil { // its children would keep the output open
		cmd.SysProcAttr.Setpgid = true
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	}
	cmd.WaitDelay = 10 * time.Second
	return Collect(cmd)
}

// Collect is Output for a command that has its own way of being stopped.
func Collect(cmd *exec.Cmd) ([]byte, error) {
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	err := cmd.Start()
	if err == nil {
		_ = priority.Set(cmd.Process.Pid, priority.Ordinary) // one process cannot starve the agent
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", filepath.Base(cmd.Path), err, lastLines(output.Bytes()))
	}
	return output.Bytes(), err
}

// lock returns the emptied lock file, unless an earlier process still holds it.
func (p *Process) lock() (*os.File, error) {
	p.killed = false
	// A child that this process is forking shares its descriptors for a moment.
	for range 20 {
		gone, err := p.allGone()
		if err != nil {
			return nil, err
		}
		if gone {
			return p.lockAnew()
		}
		time.Sleep(time.Millisecond)
	}
	return nil, errors.New("processes of an earlier server still run")
}

func (p *Process) lockAnew() (*os.File, error) {
	if err := os.RemoveAll(p.sparedPath()); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(p.lockPath, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	apart, err := os.Open(p.lockPath)
	if err == nil {
		_ = p.locked.Swap(apart).Close() // there may have been none
		err = syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, lock.Truncate(0)
}

// lockFile is nil if no server has run here.
func (p *Process) lockFile() (*os.File, error) {
	if p.locked.Load() == nil {
		file, err := os.Open(p.lockPath)
		if errors.Is(err, os.ErrNotExist) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		p.locked.CompareAndSwap(nil, file)
	}
	return p.locked.Load(), nil
}

func (p *Process) lockInfo() (os.FileInfo, error) {
	lock, err := p.lockFile()
	if err != nil {
		return nil, err
	}
	return lock.Stat() // an error for nil
}

func (p *Process) allGone() (bool, error) {
	lock, err := p.lockFile()
	if lock == nil {
		return err == nil, err
	}
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return false, nil
	}
	return true, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN)
}

func (p *Process) watch(main *os.Process, instance string) {
	p.mu.Lock()
	p.main, p.instance, p.lastPID = main, instance, main.Pid
	p.mu.Unlock()
	go func() {
		p.awaitEnd(main)
		p.mu.Lock()
		unexpected := p.main == main
		if unexpected {
			p.main, p.instance = nil, ""
		}
		p.mu.Unlock()
		if unexpected {
			p.exited()
		}
	}()
}

// awaitEnd returns once the process will run no further instruction. The kernel
// reports that only when it has freed the memory, which takes a tenth of a second
// when hundreds of backends die with it.
func (p *Process) awaitEnd(main *os.Process) {
	reaped := make(chan error, 1)
	go func() {
		_, err := main.Wait()
		if err != nil { // only a parent can wait
			err = awaitExit(main)
		}
		reaped <- err
	}()
	var hurriedAt time.Time
	for polled := false; !exiting(main.Pid) && (!polled || p.owns(main.Pid)); {
		rest := idleExitPollInterval
		if time.Since(hurriedAt) < hurryFor {
			rest = exitPollInterval
		}
		select {
		case err := <-reaped:
			if polled = err != nil; !polled {
				return
			}
		case <-p.hurried:
			hurriedAt = time.Now()
		case <-time.After(rest):
		}
	}
}

// Hurry has the main process watched closely for a while, since clients would be waiting for the news of its end.
func (p *Process) Hurry() { wait.Nudge(p.hurried) }

// Instance identifies the running server, and is empty if there is none.
func (p *Process) Instance() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.instance
}

// PID is that of the main process, or zero.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.main == nil {
		return 0
	}
	return p.main.Pid
}

// Signal signals the main process.
func (p *Process) Signal(signal syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.main == nil {
		return errors.New("the server is not running")
	}
	return p.main.Signal(signal)
}

// Started reports whether that process is, or lately was, this server's main one.
func (p *Process) Started(pid int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return pid == p.lastPID
}

// Spare lets the programs that this process of the server has started run on for a
// while when the server is killed. It must lead a session of its own.
func (p *Process) Spare(leader int) {
	p.mu.Lock()
	isNew := p.spared != leader
	p.spared, p.sparedAt = leader, time.Now()
	p.mu.Unlock()
	if isNew {
		_ = os.WriteFile(p.sparedPath(), []byte(strconv.Itoa(leader)), 0o600) // without it, they are waited for
	}
}

func (p *Process) sparedPath() string { return p.lockPath + ".spared" }

// abandon gives the lock up to the last of the server's processes, if those are all spared programs that have been killed.
// They will not run again, but one that waits for a stalled disk of its own, such as an archive's, cannot end.
func (p *Process) abandon(killed map[int]bool) {
	text, _ := os.ReadFile(p.sparedPath()) // there may be none
	leader, err := strconv.Atoi(string(text))
	for pid, signalled := range killed {
		if err != nil || !signalled || pid == leader || session(pid) != leader {
			return
		}
	}
	if len(killed) > 0 && os.Remove(p.lockPath) == nil {
		_ = p.locked.Swap(nil).Close() // it was only read
	}
}

func (p *Process) spares(pid int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.spared != 0 && pid != p.spared && time.Since(p.sparedAt) < sparePatience && session(pid) == p.spared
}

// release returns the main process, whose end is expected from now on.
func (p *Process) release() *os.Process {
	p.mu.Lock()
	defer p.mu.Unlock()
	main := p.main
	p.main, p.instance = nil, ""
	return main
}

// Kill returns once every process has been sent SIGKILL, so that none will run
// again. They can take tenths of a second more to be gone; Stop waits for that too.
func (p *Process) Kill(ctx context.Context) error {
	main := p.release()
	if gone, err := p.allGone(); gone || err != nil {
		return err
	}
	if p.killed = p.killAll(main); p.killed {
		return nil
	}
	return p.Stop(ctx) // only the lock can tell, then
}

// Stop sends SIGQUIT, then SIGKILL, and returns once every process is gone.
func (p *Process) Stop(ctx context.Context) error {
	return p.Shutdown(ctx, syscall.SIGQUIT, quitPatience)
}

// Shutdown is Stop with another first signal, and more patience.
func (p *Process) Shutdown(ctx context.Context, signal syscall.Signal, patience time.Duration) error {
	return p.ShutdownBy(ctx, func(main *os.Process) error { return main.Signal(signal) }, patience)
}

// ShutdownBy is Shutdown with another way to tell the main process.
func (p *Process) ShutdownBy(ctx context.Context, tell func(main *os.Process) error, patience time.Duration) error {
	main, killAt := p.release(), time.Now()
	if main != nil && tell(main) == nil && State(main.Pid) != 'T' {
		killAt = killAt.Add(patience)
	}
	for {
		if gone, err := p.allGone(); gone || err != nil {
			return err
		}
		if time.Now().After(killAt) {
			p.killAll(main)
			killAt = time.Now().Add(quitPatience)
		}
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
}

// killAll reports whether it has found processes, and killed every one.
//
// The main one, if any, is halted first and killed last: a PostgreSQL backend that
// sees its postmaster die stops waiting for the standbys, and its commit becomes
// visible to the backends that are still running.
func (p *Process) killAll(main *os.Process) bool {
	doomed := map[int]bool{} // false while it is spared
	if main != nil && main.Signal(syscall.SIGSTOP) == nil {
		doomed[main.Pid] = true
		defer main.Kill() //nolint:errcheck // it took the first signal, so it can only be gone already
	}
	lock, err := p.lockInfo()
	var orphaned hangUps
	mainDied := len(doomed) == 0 || exiting(main.Pid)
	defer func() { orphaned.close(err == nil) }()
	// A process that was being forked during one pass is found by the next.
	for pass, known := 0, 0; err == nil && (pass < 2 || len(doomed) > known); pass++ {
		var entries []os.DirEntry
		known = len(doomed)
		entries, err = os.ReadDir("/proc")
		for i, entry := range entries {
			// A pass is long on a host with many processes, and after a crash they are often all dying already.
			if i%lockCheckEvery == 0 {
				if gone, _ := p.allGone(); gone { // an error only leaves the pass to go on
					return true
				}
			}
			if pid, notPID := strconv.Atoi(entry.Name()); notPID == nil && !doomed[pid] && readsFrom(pid, lock) {
				if doomed[pid] = !p.spares(pid); doomed[pid] && mainDied {
					orphaned.add(pid)
				}
				if doomed[pid] && errors.Is(syscall.Kill(pid, syscall.SIGKILL), syscall.EPERM) {
					err = syscall.EPERM
				}
			}
		}
	}
	if err == nil {
		p.abandon(doomed)
	}
	return err == nil && len(doomed) > 0
}

func (p *Process) owns(pid int) bool {
	lock, err := p.lockInfo()
	return err == nil && readsFrom(pid, lock)
}

func readsFrom(pid int, file os.FileInfo) bool {
	stdin, err := os.Stat("/proc/" + strconv.Itoa(pid) + "/fd/0")
	return err == nil && os.SameFile(stdin, file)
}

// LogSize is the offset at which the server's next output will be.
func (p *Process) LogSize() int64 {
	info, err := os.Stat(p.logPath)
	if err != nil {
		return 0
	}
	return info.Size()
}

// LogSince returns the end of what the server has printed since that offset.
func (p *Process) LogSince(offset int64) []byte {
	log, err := os.Open(p.logPath)
	if err != nil {
		return nil
	}
	defer log.Close()
	const limit = 64 << 10
	text, _ := io.ReadAll(io.NewSectionReader(log, max(offset, p.LogSize()-limit), limit))
	return text
}

// Ended explains a server that has ended by its last words since that offset.
func (p *Process) Ended(offset int64) error {
	return fmt.Errorf("the server ended: %s", lastLines(p.LogSince(offset)))
}

// TrimLog moves a log that has grown large to server.log.1.
func (p *Process) TrimLog() error {
	if p.LogSize() < maxLogSize {
		return nil
	}
	text, err := os.ReadFile(p.logPath)
	if err != nil {
		return err
	}
	// The server appends through a descriptor that cannot be reopened.
	return errors.Join(os.Truncate(p.logPath, 0), os.WriteFile(p.logPath+".1", text, 0o600))
}
