package loggate

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pollInterval is how late a held process can be let go.
const pollInterval = time.Millisecond

// gate is the state of the gate's process.
type gate struct {
	comm    *os.File // its name, by which agents know it
	failed  atomic.Bool
	symbols symbols // nil until a process of the server has logged
	senders senders

	truncations truncations

	proposing sync.Mutex // is held for a call of ALTER SYSTEM, since one that has begun again may overtake it
}

// run is the gate's process. It returns once no process of the server is left.
func run(uid, gid string, command []string) (err error) {
	// What is meant for an agent or a proxy, but sent by name, must not end the server. An ignored signal would be inherited.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGPIPE)
	g := &gate{senders: senders{latest: map[string]*os.Process{}, refused: map[int]*os.Process{}}}
	if g.comm, err = os.OpenFile("/proc/self/comm", os.O_WRONLY, 0); err == nil {
		_, err = g.comm.WriteString(name)
	}
	if err := errors.Join(err, become(uid, gid)); err != nil {
		return err
	}
	go restamp(os.Getenv(restampVariable), os.Getenv(dataVariable))
	trapped, ended := make(chan *listener), make(chan error, 1)
	go func() {
		// The filter is this thread's, and so is the death that kills the postmaster. The thread ends with the goroutine.
		runtime.LockOSThread()
		l, err := trapStderr(os.Getenv(holdsVariable) != "")
		if err != nil {
			g.complain(fmt.Errorf("seccomp: %w", err))
		}
		trapped <- l
		ended <- runServer(command)
	}()
	if l := <-trapped; l != nil {
		go l.serve(g.judge, g.judgeRename, g.judgeTruncation)
		l.awaitLastUser()
	}
	return <-ended
}

func become(uid, gid string) error {
	user, userErr := strconv.Atoi(uid)
	group, groupErr := strconv.Atoi(gid)
	if err := errors.Join(userErr, groupErr); err != nil || user == os.Geteuid() {
		return err
	}
	return errors.Join(syscall.Setgroups(nil), syscall.Setgid(group), syscall.Setuid(user))
}

// runServer returns when the postmaster has ended.
func runServer(command []string) error {
	server := exec.Command(command[0], command[1:]...)
	server.Stdin, server.Stdout, server.Stderr = os.Stdin, os.Stderr, os.Stderr
	// A postmaster would log a gentler signal, and wait for ever.
	server.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := server.Start(); err != nil {
		return err
	}
	// The agent kills whatever has that input. The gate must outlast those that it spares, and ends by itself.
	_ = unix.Dup3(syscall.Stderr, syscall.Stdin, 0) // both are open
	fmt.Println(server.Process.Pid)                 // if the agent has died, the next one kills the server
	_, err := server.Process.Wait()
	return err
}

// complain has the agent say that the server may be as it would be without a gate.
func (g *gate) complain(reason error) {
	if !g.failed.Swap(true) {
		say(fmt.Errorf("cannot do its job: %w", reason))
		_, _ = g.comm.WriteString(idleName) // that has worked before
	}
}

// judge sees to it that the write goes on in time. It does not wait.
func (g *gate) judge(w write) {
	hold, err := g.holdFor(w)
	// An error is no news if the writer has been ended, or if its parent has: only an ancestor may be allowed to read it.
	switch {
	case err != nil && w.waits() && !isOrphan(w.pid):
		g.complain(err)
		w.resume()
	case err != nil:
	case hold == nil:
		w.resume()
	default:
		go func() {
			for began := time.Now(); w.waits(); time.Sleep(pollInterval) {
				if hold(time.Since(began)) {
					w.resume()
					return
				}
			}
		}()
	}
}

// A hold reports whether a process may go on, after that long.
type hold func(time.Duration) (over bool)

// holdFor returns nil for an ordinary line.
func (g *gate) holdFor(w write) (_ hold, err error) {
	if g.symbols != nil && (process{w.pid, g.symbols}).isOrdinary() { // a tenth of the title's cost
		return nil, nil
	}
	title := titleOf(w.pid)
	if g.symbols == nil && g.failed.Load() || !bytes.HasPrefix(title, []byte("postgres: ")) {
		return nil, nil
	}
	if g.symbols == nil {
		if g.symbols, err = findSymbols(w.pid); err != nil {
			return nil, err
		}
	}
	p := process{w.pid, g.symbols}
	if position, waits := awaitedPosition(title); waits {
		hold, err := holdCommit(p, position)
		return untilShutdown(p, hold), err
	}
	if bytes.Contains(title, []byte(" walsender ")) {
		if hold, err := g.senders.holdStart(p, title); hold != nil || err != nil {
			return hold, err
		}
		if hold, err := g.senders.refuseNamesake(p); hold != nil || err != nil {
			return hold, err
		}
	}
	if hold, err := holdWorker(p, title); hold != nil || err != nil {
		return hold, err
	}
	return holdConsumer(p)
}

// isOrdinary is true only of a process that neither commits, sends log, has a slot nor works for a subscription.
func (p process) isOrdinary() bool {
	held, heldErr := p.number(holdoffs, 4)
	sender, senderErr := p.number(isSender, 1)
	slot, slotErr := p.number(mySlot, 8)
	worker, workerErr := p.number(myWorker, 8)
	return held|sender|slot|worker == 0 && errors.Join(heldErr, senderErr, slotErr, workerErr) == nil
}

// isOrphan reports whether a process of the server has outlived the postmaster, which is the gate's child.
func isOrphan(pid int) bool {
	child, _ := statOf(pid) // one that has gone has no parent
	postmaster, _ := statOf(child.PPID)
	return child.PPID != os.Getpid() && postmaster.PPID != os.Getpid()
}
