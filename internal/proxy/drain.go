package proxy

import (
	"time"

	"holdfast/internal/shared/wait"
)

const (
	drainPoll = 10 * time.Millisecond
	// loginGrace keeps a connection that never logs in from holding up a drain.
	loginGrace = 2 * time.Second
	// drainPace is the time between the ends of two sessions, so that their logins do not reach the other proxies at once.
	drainPace = 50 * time.Millisecond
)

// drain stops the proxy once its clients have gone. A patient drain waits for
// them to leave, and an impatient one may follow it.
func (p *Proxy) drain(patient bool) {
	defer p.stop()
	p.draining.Store(true)
	p.closeDoor(errStopping)
	settings := &p.current.Load().file.Proxy
	// A balancer sends connections until several of its checks have failed.
	notice := max(0, settings.DrainDelay.Duration-time.Since(p.admin.LastReady()))
	p.log.Info("draining", "wait_for_clients", patient, "listening_for", notice.Round(time.Millisecond))
	wait.Sleep(p.interrupted, notice)
	p.listener.Close()

	limit := settings.DrainTimeout.Duration
	spread := min(time.Duration(p.sessions.Load())*drainPace, limit/2)
	for start, share := time.Now(), 0.0; ; {
		time.Sleep(drainPoll)
		waited := time.Since(start)
		if !patient && share < 1 {
			due := 1.0
			if waited < spread && p.interrupted.Err() == nil {
				due = float64(waited.Truncate(drainPace)) / float64(spread)
			}
			if due > share {
				share = due
				p.loop.Post(func() { p.relay.DrainShare(due) })
			}
		}
		expected := p.arriving.Load() > 0 && waited <= loginGrace || patient && p.receiving.Load() || p.inheriting.Load() && waited <= hold
		if !expected && p.sessions.Load()+p.spliced.Load() == 0 {
			break
		}
		if !patient && waited > limit {
			p.log.Warn("the drain has timed out", "sessions", p.sessions.Load())
			p.endSessions()
			break
		}
	}
	p.sendLastReplies()
}

// sendLastReplies waits for the output of sessions that have ended, which may acknowledge a commit.
func (p *Proxy) sendLastReplies() {
	p.await(func() bool { return !onLoop(p, p.loop.Flushing) }, hold)
	time.Sleep(5 * drainPoll) // for the last messages to be read
}

// endSessions ends those that are left. One that may have committed is first told what is known, which takes no longer than any wait for a primary.
func (p *Proxy) endSessions() {
	p.await(func() bool {
		return onLoop(p, func() int { return p.relay.Kill("") }) == 0 && p.spliced.Load() == 0
	}, hold)
}
