package relay

import (
	"errors"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/relay/tally"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// introspection is what an attempt keeps so that a session which looks at itself sees what the proxy has for it, and not what its backend happens to have.
type introspection struct {
	counters tally.Gathered
	exposed  prepared.Exposed // the session's, when code that may change them was sent; nil once they have been read back

	lastQuery []byte // the start of it, in a transaction that is still open
}

// needsOf sums up statements that are about to run, with what an EXECUTE among them runs.
func (s *Session) needsOf(stmts []effects.Statement) (needs, hidden effects.Needs, flags effects.Flags) {
	for i := range stmts {
		st := &stmts[i]
		if body := s.executes(st); body != nil {
			needs, hidden, flags = needs|body[0].Needs, hidden|body[0].Hidden, flags|body[0].Flags
		}
		if st.Kind != effects.Prepare {
			needs, hidden, flags = needs|st.Needs, hidden|st.Hidden, flags|st.Flags
		}
	}
	return needs, hidden, flags
}

// readyToIntrospect does what is best done before the session takes a backend.
// If it returns false, the session is parked or the request has failed.
func (s *Session) readyToIntrospect(stmts []effects.Statement) bool {
	const counters = tally.StandbysUse | effects.ResetsUse | effects.Counters | effects.Flushes
	needs, hidden, _ := s.needsOf(stmts)
	switch {
	case needs|hidden == 0 || s.w.Status() == wire.Failed || s.class.db.Analyzer().Builtin():
		return true
	case hidden&effects.Channels != 0 && s.listening.Any():
		s.refuse(standin.ErrHiddenChannels)
		return false
	case hidden&effects.Sources != 0 && s.startup.Len() > 0 && !s.class.logins.Private() && !s.statistics().PrimaryOnly:
		s.refuse(standin.ErrHiddenSources)
		return false
	}
	return (needs|hidden)&counters == 0 || s.gatherCounters(needs, hidden)
}

// lendIntrospection gives the stand-ins of these needs what they read.
func (s *Session) lendIntrospection(needs, hidden effects.Needs, flags effects.Flags) {
	if needs|hidden == 0 && flags&effects.Opaque == 0 || s.class.db.Analyzer().Builtin() {
		return
	}
	lend := func(setting string, value any) {
		s.carrying().Set(setting, new(string(exchange.JSON(value))), true, exchange.Support)
	}
	if s.w.counters.Lend((*sender)(s), needs); hidden != 0 {
		if warning := s.statistics().Warning(hidden); warning != nil {
			s.warn(warning)
		}
	}
	if flags&effects.Opaque != 0 || hidden&effects.Statements != 0 {
		s.backend.statements.Expose((*preparing)(s), &s.statements, &s.w.exposed, hidden&effects.Statements != 0, flags&effects.Opaque != 0)
	}
	if needs&effects.Statements != 0 {
		lend(probe.StatementsSetting, s.backend.statements.Rows(&s.statements))
	}
	if needs&effects.Channels != 0 {
		lend(probe.ChannelsSetting, s.listening.Describe())
	}
	if needs&effects.Sources != 0 {
		lend(probe.StartupSetting, standin.Startup(&s.startup, &s.settings, s.greeted, &s.w.delta))
	}
}

// followIntrospection comes behind statements that have just been sent.
func (s *Session) followIntrospection(stmts []effects.Statement) {
	w := s.w
	if w.Status() == wire.Failed || effects.AnyOf(stmts, effects.CopyIn|effects.Unparsed) {
		return
	}
	needs, hidden, _ := s.needsOf(stmts)
	s.w.counters.Follow(needs | hidden)
	if needs&effects.ResetsUse != 0 && !s.class.db.Analyzer().Builtin() && !s.statistics().PrimaryOnly {
		s.run(tally.Resets, exchange.Support).readAs(exchange.CountersReset)
		s.caughtUp()
	}
	if w.inBlock() || !w.Script.Active() && !effects.AnyOf(stmts, effects.OwnTransaction) {
		s.askWhatTextHolds()
	}
	if !w.inBlock() && w.Script.Active() {
		return // the epilogue is next
	}
	if s.relistStatements(exchange.Support); !w.holdings.text.watch.Idle() && w.holdings.text.watch.Ask(s.customs(), exchange.Support, false) || w.exposed.Any() {
		s.caughtUp()
	}
}

// gatherCounters reports whether statements that are about to run have the counters that they read.
// If not, the session is parked or the request has failed.
func (s *Session) gatherCounters(needs, hidden effects.Needs) bool {
	r, w := s.r, s.w
	needs, refusal := s.statistics().Admit(needs, hidden)
	if refusal != nil {
		s.refuse(refusal)
		return false
	}
	if w.counters.WantsFlush(needs|hidden, s.since, s.class.db.flushedAt, r.now) && !r.flushBackends(s.class.db, &w.counters) || r.resetting > 0 && needs&tally.StandbysUse != 0 {
		s.waitAtGate()
		return false
	}
	switch missing, failed := w.counters.Flushed(needs); {
	case missing == 0:
		return true
	case failed != nil:
		s.refuse(failed)
	default:
		s.fetchTally(missing&effects.ObjectUse != 0)
	}
	return false
}

func (s *Session) statistics() tally.Scope {
	value := s.class.logins.Standing(&s.settings, probe.StatisticsSetting)
	return tally.Scope{Nodes: len(s.r.view.Nodes), ReplicaReads: s.r.cfg.ReplicaReads, PrimaryOnly: value == "primary"}
}

// flushBackends has the database's backends publish what they have counted, and reports whether they have.
func (r *Relay) flushBackends(db *database, g *tally.Gathered) bool {
	from, begins := g.FlushFrom(r.now)
	if begins {
		db.flushedAt = r.now
	}
	done := true
	for _, b := range r.backends {
		if b.class.db != db {
			continue
		}
		if b.State == pool.Idle && b.FreedAt != 0 && b.FreedAt <= from {
			b.enter(pool.Busy)
			b.FreedAt, b.Progress = 0, r.now // nobody has used it since
			b.sendAlone(tally.Flush, expect{role: exchange.Client, want: want{reads: exchange.CountersFlushed}})
		}
		done = done && (b.queue.Len() == 0 || b.queue.Front().reads != exchange.CountersFlushed)
	}
	return done || g.Impatient(r.now)
}

func (r *Relay) standbys() (list []tally.Standby) {
	for _, n := range r.view.Nodes {
		if _, serves := r.frontier.Replayed(n.Name); n.Name != r.view.Primary {
			list = append(list, tally.Standby{Name: n.Name, Serves: serves})
		}
	}
	return list
}

func (s *Session) fetchTally(objects bool) {
	r, w := s.r, s.w
	if !w.started && s.pin == 0 {
		s.release()
	}
	waiting, standbys := s.park(flow.ForTask), r.standbys()
	r.world.Tally(standbys, control.TallyRequest{Database: s.class.Database, Objects: objects}, func(sum string, failures []error) {
		if r.tick(); !waiting.valid() {
			return
		}
		for i, err := range failures {
			if err == nil {
				continue
			}
			standby := standbys[i]
			_, standby.Serves = r.frontier.Replayed(standby.Name)
			if warning := w.counters.Failed(standby, err); warning != nil {
				s.warn(warning)
			}
		}
		w.counters.Got(sum, objects)
		s.wake()
	})
}

// resetStandbys takes the row of tally.Resets.
func (r *Relay) resetStandbys(database string, row *wire.Reader) {
	request := tally.ResetsIn(row, database)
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
