package cluster

import "time"

// Rest is how long the driver may wait with the next Tick, if nothing else happens. Between
// heartbeats a calm node has nothing to time, and to wake a process costs more than all that it then does.
func (n *Node) Rest() time.Duration {
	s, w := &n.server, &n.watch
	switch {
	case !n.informed || s.op != nil || n.record.Epoch != n.promised:
	case n.isOpen() && n.reign.shift == nil:
		return max(time.Millisecond, n.until(n.reign.beatAt))
	case s.state == following && n.upstream() != nil && !n.aboutToStream():
		return max(TickInterval, n.until(w.heard.Add(2*n.cfg.HeartbeatInterval())))
	case s.state == following && w.reason == "":
		return min(TickInterval, max(time.Millisecond, n.until(w.heard.Add(n.allowedSilence()))))
	}
	return TickInterval
}
