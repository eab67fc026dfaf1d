package main

import (
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// usage is what has been spent so far.
type usage struct {
	cpu          time.Duration // by the pooler
	clusterCPU   time.Duration // by the servers and agents, if the bench started them
	rss, peakRSS float64
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (t *target) usage() (usage, error) {
	if t.process == nil {
		return usage{}, nil
	}
	var u usage
	for _, pid := range t.pids() {
		proc, err := procfs.NewProc(pid)
		if err != nil {
			return u, err
		}
		stat, errStat := proc.Stat()
		status, errStatus := proc.NewStatus()
		if err := errors.Join(errStat, errStatus); err != nil {
			return u, err
		}
		u.cpu, u.rss, u.peakRSS = u.cpu+seconds(stat.CPUTime()), u.rss+float64(status.VmRSS), u.peakRSS+float64(status.VmHWM)
	}
	var err error
	u.clusterCPU, err = descendantsCPU(os.Getpid(), t.process.PID())
	return u, err
}

// descendantsCPU adds up the time of all processes below root but one and its own, with that of their ended children.
func descendantsCPU(root, except int) (sum time.Duration, err error) {
	procs, err := procfs.AllProcs()
	children := map[int][]procfs.ProcStat{}
	for _, proc := range procs {
		if stat, err := proc.Stat(); err == nil && proc.PID != except { // it may have ended meanwhile
			stat.UTime += uint(stat.CUTime + stat.CSTime)
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	for below := children[root]; len(below) > 0; {
		sum += seconds(below[0].CPUTime())
		below = append(below[1:], children[below[0].PID]...)
	}
	return sum, err
}
