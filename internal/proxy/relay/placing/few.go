package placing

import "time"

// Beside writes, a replica read waits for the frontier and then for the replay, and the session's next statement on the primary waits
// until that shows as much. A few clients share hardly any of those requests, each of which costs the primary more than a
// short read. So it serves them, and they are answered several times sooner. See journal/few-clients.md.

const (
	// FewClients is how many open sessions may have read within LoneAfter.
	FewClients = 12
	// TrialGap is the time between the reads that replicas get all the same, which keeps their backends open and warm.
	TrialGap = 50 * time.Millisecond
	// longestLull is that without a write, or without a read, which ends a run.
	longestLull = LoneAfter / 2
)

// Few is a run of short reads by a few sessions, beside writes.
type Few[Session comparable] struct {
	since, last, tried time.Duration
	readers            [FewClients]struct {
		session Session
		until   time.Duration
	}
}

// Note takes a read that a replica could serve, and for how long the log has stood still.
// It reports whether the primary should serve it, if that is short.
func (run *Few[Session]) Note(now time.Duration, reader Session, still time.Duration, primaryCrowded bool) bool {
	if !run.seat(now, reader) || primaryCrowded || max(still, now-run.last) >= longestLull {
		run.since = now
	}
	if run.last = now; now-run.since < LoneAfter || now-run.tried >= TrialGap {
		run.tried = now
		return false
	}
	return true
}

// seat reports whether there is room for the reader among the few.
func (run *Few[Session]) seat(now time.Duration, reader Session) bool {
	oldest := &run.readers[0]
	for i := range run.readers {
		if r := &run.readers[i]; r.session == reader {
			r.until = now + LoneAfter
			return true
		} else if r.until < oldest.until {
			oldest = r
		}
	}
	if oldest.until > now {
		return false
	}
	oldest.session, oldest.until = reader, now+LoneAfter
	return true
}

// Left says that a session has ended, so that a client which connects for each request counts once.
func (run *Few[Session]) Left(reader Session) {
	for i := range run.readers {
		if r := &run.readers[i]; r.session == reader {
			r.until = 0
		}
	}
}
