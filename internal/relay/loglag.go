package relay

import "holdfast/internal/control"

// Commits that do not wait can write the log faster than it reaches the standbys.
// Writers must then be slowed before they take their locks: one that waited in its
// commit would keep a hot row for the whole lag, and that row's writers would starve.
// The measure of the lag is the permit's lead, which follows the rate of writing.

// logLag returns how much log the quorum lacks, and how much more the permit allows for.
func (r *Relay) logLag() (lag, lead control.LSN) {
	f := &r.frontier.Latest
	return f.Written - min(f.Safe, f.Written), f.AsyncBelow - min(f.Written, f.AsyncBelow)
}

// logFallsBehind reports whether a burst of writes could outrun the permit, and so have to wait after all.
func (r *Relay) logFallsBehind() bool {
	lag, lead := r.logLag()
	return lag > lead/2
}

// noteLogLag stops and restarts writes at an answer of the frontier. They stop
// for no longer than a commit would wait, since the log may not be theirs.
func (r *Relay) noteLogLag() {
	f := &r.frontier.Latest
	switch lag, lead := r.logLag(); {
	case f.AsyncBelow == 0 || lag <= lead || r.writesAwait != 0 && r.writesAwait <= f.Safe:
		r.writesAwait = 0
	case r.writesAwait == 0:
		r.writesAwait = f.Written
	}
}

// awaitsLog reports whether the session must stay in the pool's queue for that.
func (r *Relay) awaitsLog(p *pool, s *Session) bool {
	return r.writesAwait != 0 && p.node == r.view.Primary && !s.w.read && !s.w.recovered
}
