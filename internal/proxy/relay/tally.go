package relay

import (
	"bytes"
	"cmp"
	"errors"
	"strconv"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A server counts the reads that it has served, and a backend publishes its counts
// up to ten seconds late. So before a statement reads statistics, the idle backends
// publish theirs, and the standbys' are fetched for its stand-ins to add.

const (
	standbysUse = effects.ObjectUse | effects.DatabaseUse
	// flushPatience is the longest wait for backends to publish, which a frozen server never would.
	flushPatience = 250 * time.Millisecond
	// flushEvery is how often a busy backend publishes by itself.
	flushEvery = time.Second
)

var (
	flushCounters = wire.AppendText(nil, wire.Query, probe.FlushCounters)
	sqlResets     = session.Own(probe.Resets)
)

// Standby is a node other than the primary.
type Standby struct {
	Name   string
	Serves bool // it takes reads at present
}

// tallying is what a transaction has gathered. Like the server's own counters, it stands until the transaction asks for new ones.
type tallying struct {
	flushFrom time.Duration
	flushed   bool
	tallied   effects.Needs
	tally     string
	untallied *wire.Error
}

// gatherCounters reports whether statements that are about to run have the counters that they read.
// If not, the session is parked or the request has failed.
func (s *Session) gatherCounters(needs, hidden effects.Needs) bool {
	r, w := s.r, s.w
	if len(r.view.Nodes) < 2 || s.wantsPrimaryStatistics() {
		needs &^= standbysUse
	}
	if hidden&effects.ObjectUse != 0 && s.standbysRead() {
		s.refuse(errHiddenCounters)
		return false
	}
	// The estimates of rows are read often, and by some applications for every page.
	recent := (needs|hidden)&(standbysUse|effects.ResetsUse|effects.Flushes) == 0 && w.flushFrom == 0 &&
		s.class.db.flushedAt > max(s.since, r.now-flushEvery)
	if !w.flushed && !recent && !s.flushBackends() || r.resetting > 0 && needs&standbysUse != 0 {
		s.waitAtGate()
		return false
	}
	w.flushed = true
	switch missing := needs & standbysUse &^ w.tallied; {
	case missing == 0:
		return true
	case w.untallied != nil:
		s.refuse(w.untallied)
	default:
		s.fetchTally(missing&effects.ObjectUse != 0)
	}
	return false
}

func (s *Session) wantsPrimaryStatistics() bool {
	value, has := s.settings.Get(probe.StatisticsSetting)
	if !has {
		value, _ = s.class.logins.Value(probe.StatisticsSetting)
	}
	return value == "primary"
}

// flushBackends has the database's backends publish what they have counted, and reports whether they have.
func (s *Session) flushBackends() bool {
	r, w, db := s.r, s.w, s.class.db
	if w.flushFrom == 0 {
		w.flushFrom, db.flushedAt = r.now, r.now
	}
	done := true
	for _, b := range r.backends {
		if b.class.db != db {
			continue
		}
		if b.State == pool.Idle && b.FreedAt != 0 && b.FreedAt <= w.flushFrom {
			b.enter(pool.Busy)
			b.FreedAt, b.Progress = 0, r.now // nobody has used it since
			b.sendAlone(flushCounters, expect{role: exchange.Client, reads: exchange.CountersFlushed})
		}
		done = done && (b.queue.Len() == 0 || b.queue.Front().reads != exchange.CountersFlushed)
	}
	return done || r.now-w.flushFrom > flushPatience
}

func (r *Relay) standbys() (list []Standby) {
	for _, n := range r.view.Nodes {
		if _, serves := r.frontier.Replayed(n.Name); n.Name != r.view.Primary {
			list = append(list, Standby{n.Name, serves})
		}
	}
	return list
}

func (s *Session) fetchTally(objects bool) {
	r, w := s.r, s.w
	if !w.started && s.pin == 0 {
		s.release()
	}
	waiting, standbys := s.park(forTask), r.standbys()
	r.world.Tally(standbys, control.TallyRequest{Database: s.class.Database, Objects: objects}, func(sum string, failures []error) {
		if r.now = r.world.Now(); !waiting.valid() {
			return
		}
		for i, err := range failures {
			// One that is down may stay so for days, and most often has lost its counters. Monitoring must go on.
			if _, serves := r.frontier.Replayed(standbys[i].Name); err != nil && serves {
				w.untallied = errUntallied(standbys[i].Name, err)
			} else if err != nil {
				s.warn(warnUntallied(standbys[i].Name))
			}
		}
		if w.untallied == nil {
			if w.tally, w.tallied = sum, effects.DatabaseUse; objects {
				w.tallied = standbysUse
			}
		}
		s.wake()
	})
}

func (s *Session) lendTally(needs, hidden effects.Needs) {
	if needs&standbysUse != 0 {
		s.set(probe.TallySetting, new(cmp.Or(s.w.tally, "{}")), true, exchange.Support)
	}
	// These cannot be met, and tools that poll them must go on working.
	if hidden&(effects.ServerUse|effects.DatabaseUse) != 0 && s.standbysRead() {
		s.warn(warnPrimaryAlone)
	}
}

// standbysRead reports whether the session's statistics should have reads that the primary has not counted.
func (s *Session) standbysRead() bool {
	return len(s.r.view.Nodes) > 1 && s.r.cfg.ReplicaReads && !s.wantsPrimaryStatistics()
}

// followCounters comes behind statements that may have reset counters, or asked for new ones.
func (s *Session) followCounters(stmts []effects.Statement) {
	needs, hidden, _ := s.needsOf(stmts)
	if (needs|hidden)&(effects.ResetsUse|effects.Flushes|effects.ClearsCounters) != 0 {
		s.w.tallying = tallying{}
	}
	if needs&effects.ResetsUse != 0 && !s.class.db.Analyzer().Builtin() && !s.wantsPrimaryStatistics() {
		s.run(sqlResets, exchange.Support).reads = exchange.CountersReset
		s.caughtUp()
	}
}

// resetStandbys takes the row of sqlResets.
func (s *Session) resetStandbys(row *wire.Reader) {
	oids := func() (list []uint32) {
		for field := range bytes.SplitSeq(row.Value(), []byte(",")) {
			if oid, err := strconv.ParseUint(string(field), 10, 32); err == nil {
				list = append(list, uint32(oid))
			}
		}
		return list
	}
	r, request := s.r, control.TallyRequest{Database: s.class.Database, ResetAll: len(oids()) > 0, ResetRelations: oids(), ResetFunctions: oids()}
	if !request.Resets() {
		return
	}
	r.resetting++
	r.world.Tally(r.standbys(), request, func(_ string, failures []error) {
		if r.resetting--; errors.Join(failures...) != nil {
			r.log.Warn("cannot reset a standby's statistics", "database", request.Database, "error", errors.Join(failures...))
		}
	})
}

const readEachServer = "Connect to each server, or SET " + probe.StatisticsSetting + " = primary for that server's alone."

var errHiddenCounters = failure.Explained(failure.New(failure.CodeUnsupported, "a view or function cannot be given the standbys' statistics"),
	"It would count only the reads that the primary has served, and an index that is in use could look unused.",
	"Name the statistics view in the statement itself. "+readEachServer)

var warnPrimaryAlone = failure.WithSeverity(wire.SeverityWarning, failure.Explained(failure.New(failure.CodeWarning, "these statistics lack the reads that the standbys have served"), "", readEachServer))

func errUntallied(node string, err error) *wire.Error {
	return failure.Explained(failure.New(failure.CodeNotRunnable, "the statistics of standby %s cannot be read", node), err.Error(), "Try again. "+readEachServer)
}

func warnUntallied(node string) *wire.Error {
	return failure.WithSeverity(wire.SeverityWarning, failure.New(failure.CodeWarning, "these statistics lack the reads of standby %s, which does not answer", node))
}
