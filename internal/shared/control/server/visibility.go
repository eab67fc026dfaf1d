package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"holdfast/internal/shared/control"
)

const (
	// visiblePatience is how long a transaction may take before the locks are read to get past it. It
	// also bounds how long that delays the answer which set it off, and the server's rest after it.
	visiblePatience = 2 * time.Millisecond
	maxAwaited      = 256
)

// visibility finds Frontier.Visible for one term. A position is visible once every
// transaction that had an xid then has ended, which each sample tells for nothing.
// While a long one keeps that back, and proxies need it, the locks tell which are committing.
type visibility struct {
	mu      sync.Mutex
	visible control.LSN
	awaited []awaited // oldest first

	reading sync.Mutex // guards the rest
	rested  time.Time
	shown   shown
}

// awaited is a position that is visible once the transactions before an xid have ended.
type awaited struct {
	end   control.LSN
	xid   uint64
	since time.Time
}

// follow takes a sample, and adds what it shows.
func (v *visibility) follow(now time.Time, s *sample) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch last := len(v.awaited) - 1; {
	case last >= 0 && v.awaited[last].xid == s.NextXID:
		v.awaited[last].end = s.Inserted
	case len(v.awaited) < maxAwaited || s.OldestXID == s.NextXID:
		v.awaited = append(v.awaited, awaited{s.Inserted, s.NextXID, now})
	}
	ended := 0
	for ; ended < len(v.awaited) && v.awaited[ended].xid <= s.OldestXID; ended++ {
		v.visible = max(v.visible, v.awaited[ended].end)
	}
	v.awaited = slices.Delete(v.awaited, 0, ended)
	s.visible, s.keptBack = v.visible, len(v.awaited) > 0 && now.Sub(v.awaited[0].since) >= visiblePatience
}

func (v *visibility) raise(to control.LSN) control.LSN {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.visible = max(v.visible, to)
	return v.visible
}

// shown turns readings of Database.Unshown into a position up to which all commits are shown.
type shown struct {
	end    control.LSN            // of the log, before the latest reading
	floors map[string]control.LSN // each of its transactions commits above this
}

// observe takes a reading, and the end of the log before it.
func (s *shown) observe(end control.LSN, unshown []string) control.LSN {
	visible, floors := end, make(map[string]control.LSN, len(unshown))
	for _, name := range unshown {
		floor, known := s.floors[name]
		if !known {
			floor = s.end // it was still short of its commit when that had been read
		}
		floors[name], visible = floor, min(visible, floor)
	}
	s.end, s.floors = max(s.end, end), floors
	return visible
}

// needsLook reports whether only the locks can tell a proxy what it needs.
func (s *sample) needsLook(needed bool) bool { return needed && s.keptBack && s.visible < s.Flushed }

// visible returns Frontier.Visible for a sample, after a reading if one is needed and due.
func (t *term) visible(s *sample, needed bool) control.LSN {
	v := &t.visibility
	if !s.needsLook(needed) || !v.reading.TryLock() {
		return s.visible
	}
	began := time.Now()
	if began.Before(v.rested) {
		v.reading.Unlock()
		return s.visible
	}
	done := make(chan struct{})
	go func(end control.LSN) {
		defer close(done)
		defer v.reading.Unlock()
		ctx, cancel := context.WithTimeout(t.ctx, control.QueryTimeout)
		defer cancel()
		unshown, err := t.db.Unshown(ctx)
		if err != nil {
			t.log.Debug("cannot read which commits are under way", "error", err) // the proxy asks again
		} else {
			v.raise(v.shown.observe(end, unshown))
		}
		v.rested = time.Now().Add(min(time.Since(began), visiblePatience)) // a reading briefly stops all who want a lock
	}(s.Inserted)
	select {
	case <-done:
	case <-time.After(visiblePatience):
	}
	return v.raise(0)
}
