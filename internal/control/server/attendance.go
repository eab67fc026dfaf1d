package server

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/wait"
)

// A direct connection passes no gate, so it could take an advisory lock on the new primary, and free it, before the lock's holder
// has it back. A server keeps no record of that. But it lists its sessions and counts its logins, and those can show that it had
// no direct connection that was at work, from before its promotion until the lock was taken again.

// Attendance is who has been connected to a server.
type Attendance struct {
	Standby  bool
	Sessions map[uint32]Attendee // by PID; those that have logged in and are still there
	Logins   map[string]Logins   // by database
	Known    map[uint32]string   // the databases of some that had logged in by then and are no direct connections, by PID
}

// Attendee is one session.
type Attendee struct {
	Database  string
	Agent     bool
	IdleSince int64 // zero unless it is idle, outside a transaction
}

// Logins is a database's count of them.
type Logins struct {
	Count int64
	Since string // differs if the count has begun again
}

// attendance is what the server had before its promotion, and the backends that proxies have had on it since.
type attendance struct {
	mu     sync.Mutex
	before *Attendance
	until  time.Time
	fleet  map[uint32]string
}

const (
	// attendanceLife bounds the time from an election to the last claim.
	attendanceLife = time.Minute
	// reportPatience is how long a backend may be unknown before it counts as a direct connection.
	reportPatience = 150 * time.Millisecond
)

// NoteAttendance comes when this node may be about to be promoted.
func (s *Server) NoteAttendance(ctx context.Context) {
	db, able := s.db.(Witness)
	if !able {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, control.QueryTimeout)
	defer cancel()
	a := &s.attendance
	if now, err := db.Attendance(ctx); err != nil {
		s.log.Debug("cannot list the server's sessions", "error", err) // an earlier list may do
	} else if now.Standby {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.before, a.until, a.fleet = &now, time.Now().Add(attendanceLife), map[uint32]string{}
	}
}

// note takes a proxy's list of its backends, and its last.
func (a *attendance) note(backends, earlier []control.Backend) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.before == nil || time.Now().After(a.until) {
		a.before, a.fleet = nil, nil
		return
	}
	for _, b := range backends {
		if !slices.ContainsFunc(earlier, func(e control.Backend) bool { return e.PID == b.PID }) {
			a.fleet[b.PID] = b.Database
		}
	}
	for _, b := range earlier {
		if _, was := a.before.Sessions[b.PID]; was {
			a.fleet[b.PID] = b.Database
		}
	}
}

func (a *attendance) read() (*Attendance, map[uint32]string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.before, maps.Clone(a.fleet)
}

// hasBackend tells whether a proxy has one with that PID on this node.
func (f *fleet) hasBackend(pid uint32) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if slices.ContainsFunc(m.backends, func(b control.Backend) bool { return b.PID == pid }) {
			return true
		}
	}
	return false
}

func (c *claims) sample([]struct{}) (Attendance, error) {
	ctx, cancel := context.WithTimeout(c.term.ctx, control.QueryTimeout)
	defer cancel()
	_, fleet := c.term.attendance.read()
	now, err := c.db.Attendance(ctx)
	if err == nil {
		maps.Copy(now.Known, fleet)
	}
	return now, err
}

// Undisturbed implements ClaimEvidence. Proxies tell of their new backends a moment late.
func (c *claims) Undisturbed(ctx context.Context, database string) (bool, error) {
	t, due := c.term, time.Now().Add(reportPatience)
	before, _ := t.attendance.read()
	if before == nil {
		return false, nil
	}
	var active []uint32
	for unknown := int64(-1); ; {
		if unknown != 0 {
			now, _, err := c.samples.Ask(ctx, struct{}{})
			if err != nil {
				return false, err
			}
			active, unknown = now.since(before, database)
		}
		_, fleet := t.attendance.read()
		active = slices.DeleteFunc(active, func(pid uint32) bool { return fleet[pid] != "" || t.fleet.hasBackend(pid) })
		if unknown == 0 && len(active) == 0 {
			return true, nil
		}
		if time.Now().After(due) || wait.Sleep(ctx, 2*time.Millisecond) != nil {
			t.log.Info("a direct connection may have come before a holder of advisory locks", "database", database, "pids", active, "unknown_logins", unknown)
			return false, nil
		}
	}
}

// since lists the sessions of a database, other than agents', that may have done anything since an earlier time.
// Unless unknown is zero, others may have come and gone. It is negative if the count of logins lags.
func (now *Attendance) since(before *Attendance, database string) (active []uint32, unknown int64) {
	logins := before.Logins[database]
	for pid, s := range now.Sessions {
		was, stayed := before.Sessions[pid]
		if s.Database == database && !stayed {
			logins.Count++
		}
		if s.Database == database && !s.Agent && (s != was || s.IdleSince == 0) {
			active = append(active, pid)
		}
	}
	for pid, was := range before.Sessions {
		if _, stayed := now.Sessions[pid]; was.Database == database && !was.Agent && !stayed {
			active = append(active, pid)
		}
	}
	for pid, in := range now.Known {
		if in == database && before.Known[pid] == "" && now.Sessions[pid].Database == "" && before.Sessions[pid].Database == "" {
			logins.Count++
		}
	}
	if logins.Since != now.Logins[database].Since {
		return active, math.MaxInt64
	}
	return active, now.Logins[database].Count - logins.Count
}
