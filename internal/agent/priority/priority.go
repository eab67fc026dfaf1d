// Package priority keeps an agent, and the processes that it relies on, ahead of the clients' backends in the kernel's scheduler.
//
// An agent that may raise its priority does, and ordinary work stays at nice 0. Otherwise ordinary work is lowered.
//
// Linux has two scales. In a control group with a CPU controller, as in a container, each thread's nice value counts.
// Outside one, cores are first shared out among sessions, which it calls autogroups, and each process of
// PostgreSQL leads a session. Both are set. journal/agent-priority.md has the measurements.
package priority

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// raised weighs as much as 28 ordinary processes.
	raised = -15
	// lowering makes it 9. With more, any other program could starve a backend that holds a lock.
	lowering = 10

	highest, lowest = -20, 19
)

// Class is a kind of work.
type Class bool

// The classes.
const (
	Ordinary Class = false // what clients ask for, maintenance, and copies of the database
	Urgent   Class = true  // what heartbeats, commits and failovers wait for
)

// nice is the value for that class, beside an agent that has the given one.
func (c Class) nice(agent int) int {
	switch {
	case c == Urgent:
		return agent
	case agent <= -lowering:
		return 0
	}
	return min(agent+lowering, lowest)
}

// levels are a process's nice values.
type levels struct {
	thread, session int
	hasSession      bool // false on a kernel without autogroups
}

type agent struct {
	levels
	mayRaise bool
}

// own is nil unless this process is an agent.
var own atomic.Pointer[agent]

// Claim makes this process an agent, and raises its priority if it may. A nice value that it was started with stays.
func Claim() {
	self := os.Getpid()
	at := levelsOf(self)
	mayRaise := unix.Setpriority(unix.PRIO_PROCESS, self, highest) == nil
	_ = setThreads(self, cmp.Or(at.thread, raised)) // the levels tell what has come of it
	for tries := 0; at.session == 0 && tries < 20 && errors.Is(setSession(self, raised), ErrLater); tries++ {
		time.Sleep(25 * time.Millisecond)
	}
	own.Store(&agent{levelsOf(self), mayRaise})
}

// ErrLater means that the kernel, which changes ten sessions a second for those without privilege, wants to be asked again.
var ErrLater = unix.EAGAIN

// Set puts a process into a class. It does nothing before Claim, or for a process that has ended.
func Set(pid int, class Class) error {
	agent := own.Load()
	if agent == nil {
		return nil
	}
	err := setThreads(pid, class.nice(agent.thread))
	if at, want := levelsOf(pid), class.nice(agent.session); err == nil && at.hasSession && at.session != want {
		err = setSession(pid, want)
	}
	if errors.Is(err, unix.ESRCH) || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// Confine keeps a process that has got ErrLater off one of its parent's cores, if there are several. With false it ends that.
func Confine(pid, parent int, confined bool) {
	var cores unix.CPUSet
	if unix.SchedGetaffinity(parent, &cores) != nil {
		return
	}
	for core, all := 0, cores.Count(); confined && all > 1 && cores.Count() == all; core++ {
		cores.Clear(core)
	}
	_ = unix.SchedSetaffinity(pid, &cores) // it may have ended
}

// KeepFromChildren has those of a raised process begin at nice 0.
func KeepFromChildren(pid int) error {
	if agent := own.Load(); agent != nil && agent.mayRaise {
		return unix.SchedSetAttr(pid, &unix.SchedAttr{Flags: unix.SCHED_FLAG_RESET_ON_FORK, Nice: int32(agent.thread)}, 0)
	}
	return nil
}

func procPath(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }

func levelsOf(pid int) (at levels) {
	if inverse, err := unix.Getpriority(unix.PRIO_PROCESS, pid); err == nil {
		at.thread = 20 - inverse
	}
	text, _ := os.ReadFile(procPath(pid, "autogroup")) // see hasSession
	_, err := fmt.Sscanf(string(text), "%s nice %d", new(string), &at.session)
	at.hasSession = err == nil
	return at
}

// setThreads looks again until it finds no new thread, since one that is yet to be set may start another.
func setThreads(pid, nice int) error {
	for set, known := map[int]bool{}, -1; len(set) > known; {
		known = len(set)
		threads, err := os.ReadDir(procPath(pid, "task"))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if id, _ := strconv.Atoi(thread.Name()); !set[id] { // digits
				set[id] = true
				if err := unix.Setpriority(unix.PRIO_PROCESS, id, nice); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
			}
		}
	}
	return nil
}

// setSession leaves alone a session that the process does not lead, since other programs are in it.
func setSession(pid, nice int) error {
	if leader, err := unix.Getsid(pid); leader != pid {
		return err
	}
	return os.WriteFile(procPath(pid, "autogroup"), []byte(strconv.Itoa(nice)), 0)
}
