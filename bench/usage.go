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
	proc, err := procfs.NewProc(t.process.PID())
	if err != nil {
		return usage{}, err
	}
	stat, errStat := proc.Stat()
	status, errStatus := proc.NewStatus()
	cluster, errCluster := descendantsCPU(os.Getpid(), proc.PID)
	return usage{cpu: seconds(stat.CPUTime()), clusterCPU: cluster, rss: float64(status.VmRSS), peakRSS: float64(status.VmHWM)},
		errors.Join(errStat, errStatus, errCluster)
}

// descendantsCPU adds up the time of all processes below root but one, with that of their ended children.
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
