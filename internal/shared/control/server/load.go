package server

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"holdfast/internal/shared/control"
)

// The kernel counts how long each process has run, and how long it has waited for a core. A backend that waits
// for a lock, a disk, the standbys, the network or its client does neither. So those two times say whether a server has
// more backends at work than it can use, whatever the statements are.

const (
	// readingLasts is how long a backend's reading counts, when its proxy asks no more.
	readingLasts = 250 * time.Millisecond
	idleOver     = 200 * time.Millisecond
	readingKept  = 2 * time.Second
)

var errNoProcesses = errors.New("the agent cannot see the server's processes")

// runQueue has the latest reading of each backend that a proxy has asked about.
type runQueue struct {
	mu       sync.Mutex
	readings map[uint32]cpuReading
	idle     idleTime
}

type cpuReading struct {
	at                time.Time
	totals            procfs.ProcSchedstat
	slow              bool
	running, runnable float64 // parts of the time since the reading before
}

func (s *Server) load(_ context.Context, request control.LoadRequest) (load control.Load, err error) {
	if _, postgres := s.db.(Tallier); !postgres {
		return load, errNoProcesses // the built-in database's PIDs are not the kernel's
	}
	q, allowed := &s.runQueue, unix.CPUSet{}
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	for i, pid := range slices.Concat(request.Quick, request.Slow) {
		process, err := procfs.NewProc(int(pid))
		if err != nil || !q.isBackend(process) {
			continue // it has ended
		}
		totals, err := process.Schedstat()
		if err != nil || totals.RunTimeslices == 0 {
			continue
		}
		if q.note(pid, totals, i >= len(request.Quick), now); allowed.Count() == 0 {
			_ = unix.SchedGetaffinity(int(pid), &allowed) // the next will do
		}
	}
	cores := min(allowed.Count(), runtime.GOMAXPROCS(0)) // which follows a container's quota
	if cores == 0 {
		return load, errNoProcesses
	}
	load.Running, load.Runnable, load.Slow = q.sum(now)
	if load.Cores = cores; cores == allowed.Count() { // under a quota, idle cores are of no use
		load.Idle, err = q.idle.read(&allowed, now)
	}
	return load, err
}

// idleTime is that of some cores. The kernel gives it in hundredths of a second, so it is read seldom.
type idleTime struct {
	at            time.Time
	seconds, part float64
}

func (t *idleTime) read(cores *unix.CPUSet, now time.Time) (part float64, err error) {
	if now.Sub(t.at) < idleOver {
		return t.part, nil
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	all, err := proc.Stat()
	if err != nil {
		return 0, err
	}
	seconds := 0.0
	for core, times := range all.CPU {
		if cores.IsSet(int(core)) {
			seconds += times.Idle + times.Iowait
		}
	}
	*t = idleTime{now, seconds, min(1, max(0, seconds-t.seconds)/now.Sub(t.at).Seconds()/float64(cores.Count()))}
	return t.part, nil
}

func (q *runQueue) isBackend(process procfs.Proc) bool {
	if _, known := q.readings[uint32(process.PID)]; known {
		return true
	}
	name, _ := process.Comm() // empty if it has ended
	return name == "postgres" || name == "postmaster"
}

func (q *runQueue) note(pid uint32, totals procfs.ProcSchedstat, slow bool, now time.Time) {
	next := cpuReading{at: now, totals: totals, slow: slow}
	if last, known := q.readings[pid]; known && now.After(last.at) {
		part := func(from, to uint64) float64 { return max(0, float64(to)-float64(from)) / float64(now.Sub(last.at)) }
		next.running = part(last.totals.RunningNanoseconds, totals.RunningNanoseconds)
		// A wait is counted when it ends, so one reading can have more than its time.
		next.runnable = min(2, next.running+part(last.totals.WaitingNanoseconds, totals.WaitingNanoseconds))
	}
	if q.readings == nil {
		q.readings = map[uint32]cpuReading{}
	}
	q.readings[pid] = next
}

func (q *runQueue) sum(now time.Time) (running, runnable, slow float64) {
	for pid, r := range q.readings {
		if age := now.Sub(r.at); age > readingKept {
			delete(q.readings, pid)
		} else if age < readingLasts && r.slow {
			slow += r.runnable
		} else if age < readingLasts {
			running, runnable = running+r.running, runnable+r.runnable
		}
	}
	return running, runnable, slow
}
