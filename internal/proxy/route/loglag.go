package route

import (
	"time"

	"holdfast/internal/shared/control"
)

// Commits that do not wait can write the log faster than it reaches the standbys.
// Writers must then be slowed before they take their locks: one that waited in its
// commit would keep a hot row for the whole lag, and that row's writers would starve.
// The measure of the lag is the permit's lead, which follows the rate of writing.

// LogLag decides when writers wait for the log.
type LogLag struct {
	await   control.LSN   // to be safe, before more writes start; zero if they may
	resumed time.Duration // when they last could again
}

// StopsWrites reports whether they must wait now.
func (l *LogLag) StopsWrites() bool { return l.await != 0 }

// logLag returns how much log the quorum lacks, and how much more the permit allows for.
func (frontier *Frontier) logLag() (lag, lead control.LSN) {
	f := &frontier.Latest
	return f.Written - min(f.Safe, f.Written), f.AsyncBelow - min(f.Written, f.AsyncBelow)
}

// LogFallsBehind reports whether a burst of writes could outrun the permit, and so have to wait after all.
func (frontier *Frontier) LogFallsBehind() bool {
	lag, lead := frontier.logLag()
	return lag > lead/2
}

// Follow stops and restarts writes at an answer of the frontier. They stop
// for no longer than a commit would wait, since the log may not be theirs. Answers
// can come together, so only one that was asked for after the restart stops them again.
func (l *LogLag) Follow(frontier *Frontier, now time.Duration) {
	f := &frontier.Latest
	lag, lead := frontier.logLag()
	switch behind := f.AsyncBelow != 0 && lag > lead; {
	case l.await != 0 && (!behind || l.await <= f.Safe):
		l.await, l.resumed = 0, now
	case l.await == 0 && behind && frontier.Heard() >= l.resumed:
		l.await = f.Written
	}
}
