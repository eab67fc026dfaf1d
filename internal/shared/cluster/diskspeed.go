package cluster

import "time"

// A node tests its own disk only when something suggests that it is slow, and then until a test is quick.
// One that is slow is no successor and, if another can be, no winner: a promotion waits for the disk some twenty times.

const (
	slowWrite = 100 * time.Millisecond
	// quickMemory outlasts a primary's spell, so that the end of a slowness that all disks share is not taken for a difference.
	quickMemory = 2 * slowMemory
)

// diskSpeed is what those tests have shown.
type diskSpeed struct {
	asked     time.Time // zero unless one is under way
	nextAt    time.Time
	slowSince time.Time // zero if the last was quick
	worst     time.Duration
	worstAt   time.Time

	starved progress // the standby's receiver, while that has work
}

// DiskWorks answers Output.TestDisk: a write that began at that time is durable.
func (n *Node) DiskWorks(now, began time.Time) Output {
	return n.step(now, func() {
		d, took := &n.disk, now.Sub(began)
		n.server.diskWorked, d.asked = began, time.Time{}
		if n.noteOwnWait(took); took < slowWrite {
			d.slowSince = time.Time{}
		} else if d.slowSince.IsZero() {
			d.slowSince = began
		}
	})
}

func (n *Node) noteOwnWait(took time.Duration) {
	if d := &n.disk; 2*took >= d.worst || n.since(d.worstAt) > quickMemory {
		d.worst, d.worstAt = took, n.now
	}
}

// notePause counts a time in which this agent did not run, since the primary may have waited for it.
func (n *Node) notePause(now time.Time) {
	if pause := now.Sub(n.now); pause > max(slowWait, 4*n.cfg.HeartbeatInterval()) {
		n.disk.worst, n.disk.worstAt = pause, now
	}
}

// observeReceiver takes the Status of a standby, which may itself be why replication is slow.
func (n *Node) observeReceiver(status *Status) {
	if n.disk.starved.observe(n.now, status.Flushed.LSN, status.Busy); n.disk.starved.still > slowWrite {
		n.noteOwnWait(n.disk.starved.still)
	}
}

func (n *Node) tendDisk() {
	d, interval := &n.disk, n.cfg.HeartbeatInterval()
	suspect := !d.asked.IsZero() || !d.slowSince.IsZero() || n.server.status.Unwritten >= slowWrite ||
		n.reign != nil && n.reign.speed.disk.waiting > 0 || n.upstream() != nil && n.upstream().Lags
	if n.diskSlowFor() > quickMemory {
		interval = slowMemory // the tests must not add to its load
	}
	if !n.server.runs() {
		n.disk = diskSpeed{}
	} else if suspect && n.due(&d.nextAt, interval) {
		n.out.TestDisk = true
	}
	if n.out.TestDisk && d.asked.IsZero() {
		d.asked = n.now
	}
}

// diskSlowFor is zero unless the last test was slow, or the present one is.
func (n *Node) diskSlowFor() time.Duration {
	if !n.disk.slowSince.IsZero() {
		return n.since(n.disk.slowSince)
	} else if n.testingFor() >= slowWrite {
		return n.testingFor()
	}
	return 0
}

func (n *Node) testingFor() time.Duration {
	if n.disk.asked.IsZero() {
		return 0
	}
	return n.since(n.disk.asked)
}

// quick is Report.Quick.
func (n *Node) quick() time.Duration {
	s := &n.server.status
	if !n.fit() || !s.Streaming || s.Flushed.LSN > s.Replayed+largeBacklog/4 {
		return 0
	}
	return n.ownWait()
}

func (n *Node) ownWait() time.Duration { return max(1, n.disk.worst, n.testingFor()) }
