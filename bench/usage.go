package main

import (
	"errors"
	"net/url"
	"time"

	"github.com/prometheus/procfs"
)

// hosts is the CPU time of each host's processes. The servers' is known only if the bench started them.
type hosts struct {
	pooler   time.Duration
	primary  time.Duration // its server and its agent
	agent    time.Duration // the primary's agent alone
	standbys time.Duration // all of them, with their agents
}

func (h hosts) plus(o hosts) hosts {
	return hosts{h.pooler + o.pooler, h.primary + o.primary, h.agent + o.agent, h.standbys + o.standbys}
}

func (h hosts) since(o hosts) hosts {
	return h.plus(hosts{-o.pooler, -o.primary, -o.agent, -o.standbys})
}

func (h hosts) servers() time.Duration { return h.primary + h.standbys }

// usage is what has been spent so far.
type usage struct {
	cpu          hosts
	rss, peakRSS float64 // of the pooler
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (t *target) usage() (u usage, err error) {
	if t.site != nil && t.site.cluster != nil {
		if u.cpu, err = t.site.cpu(); err != nil {
			return u, err
		}
	}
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
		u.cpu.pooler += seconds(stat.CPUTime())
		u.rss, u.peakRSS = u.rss+float64(status.VmRSS), u.peakRSS+float64(status.VmHWM)
	}
	return u, nil
}

// cpu adds up the time of each agent and all processes below it.
func (s *site) cpu() (h hosts, err error) {
	procs, err := procfs.AllProcs()
	if err != nil {
		return h, err
	}
	children := map[int][]int{}
	for _, proc := range procs {
		parent := stat(proc.PID).PPID
		children[parent] = append(children[parent], proc.PID)
	}
	for _, node := range s.cluster.Info().Nodes {
		address, err := url.Parse(node.DSN)
		switch {
		case err != nil || node.AgentPID == 0:
			return h, errors.Join(err, errors.New(node.Name+" is down"))
		case address.Host == s.primary.Host:
			h.primary, h.agent = familyCPU(node.AgentPID, children), seconds(stat(node.AgentPID).CPUTime())
		default:
			h.standbys += familyCPU(node.AgentPID, children)
		}
	}
	return h, nil
}

// familyCPU starts over if a child ends meanwhile, since its time then moves to its parent.
func familyCPU(pid int, children map[int][]int) time.Duration {
	for {
		first, sum := stat(pid), time.Duration(0)
		for _, child := range children[pid] {
			sum += familyCPU(child, children)
		}
		if own := stat(pid); own.CUTime+own.CSTime == first.CUTime+first.CSTime {
			own.UTime += uint(own.CUTime + own.CSTime)
			return sum + seconds(own.CPUTime())
		}
	}
}

// stat is zero for a process that has ended.
func stat(pid int) (s procfs.ProcStat) {
	if proc, err := procfs.NewProc(pid); err == nil {
		s, _ = proc.Stat()
	}
	return s
}
