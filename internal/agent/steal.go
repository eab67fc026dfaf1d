package agent

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	stealInterval = time.Second
	stealSamples  = 10 // about as many are averaged
)

// stealMeter gives cluster.Status.Stolen.
type stealMeter struct {
	at    time.Time
	last  procfs.CPUStat
	share float64
}

func (m *stealMeter) percent() int {
	if time.Since(m.at) >= stealInterval {
		m.at = time.Now()
		// Without /proc nothing is known to be stolen.
		if proc, err := procfs.NewDefaultFS(); err == nil {
			stat, _ := proc.Stat()
			m.add(stat.CPUTotal)
		}
	}
	return int(100 * m.share)
}

// add takes a host that is under half busy for half busy, since much of its steal is only the time to wake it.
func (m *stealMeter) add(cpu procfs.CPUStat) {
	wantedBy := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal }
	wanted, idle := wantedBy(cpu)-wantedBy(m.last), cpu.Idle+cpu.Iowait-m.last.Idle-m.last.Iowait
	if wanted > 0 && m.last != (procfs.CPUStat{}) {
		m.share += (max(0, cpu.Steal-m.last.Steal)/max(wanted, (wanted+idle)/2) - m.share) / stealSamples
	}
	m.last = cpu
}
