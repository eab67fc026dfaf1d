package relay

import "holdfast/internal/shared/control"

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
// for no longer than a commit would wait, since the log may not be theirs. Answers
// can come together, so only one that was asked for after the restart stops them again.
func (r *Relay) noteLogLag() {
	f := &r.frontier.Latest
	lag, lead := r.logLag()
	switch behind := f.AsyncBelow != 0 && lag > lead; {
	case r.writesAwait != 0 && (!behind || r.writesAwait <= f.Safe):
		r.writesAwait, r.writesResumed = 0, r.now
	case r.writesAwait == 0 && behind && r.frontier.Heard() >= r.writesResumed:
		r.writesAwait = f.Written
	}
}
