package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A backend keeps the plans of the functions that it has run, and of statements in which it has folded one.
// Those can hold the settings, the rights or the time of whoever had them made. So they are
// discarded just before code runs, if they were made for another session that differed in a way which that code can show.

var sqlDiscardPlans = session.Own("DISCARD PLANS")

// An aspect is one thing that such a plan can hold.
type aspect int

const (
	ofSettings aspect = iota // all but those below
	ofZone
	ofRole
	ofMoment
	aspects
)

// shownBy lists the traits of the code whose plans hold each aspect. Any code's hold the first.
var shownBy = [aspects]effects.Traits{ofZone: effects.PlansByZone, ofRole: effects.PlansByRole, ofMoment: effects.PlansByMoment}

// codePlans is what a backend's were made under.
type codePlans struct {
	under  [aspects]choice
	period *configPeriod

	schemas  schemaUse
	triggers unnamedTriggers

	// A session has left before it was known what it had run. This is the first check since, and the catalog of that time.
	unjudged   schemawatch.Check
	unjudgedAt effects.Version

	// These are of the transaction that the backend was last sent.
	changes []settingChange
	ran     bool           // code
	traits  effects.Traits // of that
}

// settingChange identifies the value that a transaction has given a setting. Zero is one that is not known.
type settingChange struct {
	name  string
	of    aspect
	value uint64
}

// doubt has the next session that runs code discard them.
func (p *codePlans) doubt() { p.under[ofSettings] = choice{hash: unknownChoice} }

// judge doubts them after such a session, unless the catalog has turned out to be as it was. That is so after ANALYZE or a temporary object.
func (p *codePlans) judge(checks *schemawatch.Checks, db *database) {
	needed, known := checks.Needed()
	if p.unjudged != 0 && (!checks.Answered(p.unjudged) || !known || !db.refreshes.CoverAll(needed) || db.analyzer.Version() != p.unjudgedAt) {
		p.doubt()
	}
	p.unjudged = 0
}

func (p *codePlans) begin() {
	p.changes, p.ran, p.traits, p.schemas.asked = p.changes[:0], false, 0, nil
}

// aspectOf says how a plan can hold a setting. The server itself plans again for another search path.
func aspectOf(name string, a *effects.Analyzer) (_ aspect, held bool) {
	switch name {
	case "timezone", "timezone_abbreviations", "datestyle", "intervalstyle":
		return ofZone, true
	case "role", "session_authorization":
		return ofRole, true
	case "search_path", "client_encoding", "synchronous_commit":
		return 0, false
	}
	return ofSettings, affectsParsing(name) || planMayHold(name, a) && !strings.HasPrefix(name, "transaction_")
}

// hashAspects identifies a session's values of those.
func hashAspects(settings *session.Settings, a *effects.Analyzer) (hashes [aspects]uint64) {
	for name, value := range settings.All() {
		if of, held := aspectOf(name, a); held {
			hashes[of] += session.HashPair(name, value)
		}
	}
	return hashes
}

// standingAspect identifies one of the session's, as a transaction finds it.
func (s *Session) standingAspect(of aspect) uint64 {
	if of == ofMoment {
		return unknownChoice
	}
	return s.eagerSettings().aspects[of] + s.class.db.config.Changes()<<2 | 2
}

// present is standingAspect after the transaction's changes.
func (p *codePlans) present(s *Session, of aspect) uint64 {
	hash := s.standingAspect(of)
	for _, c := range p.changes {
		if c.of == of && c.value == 0 {
			return unknownChoice
		} else if c.of == of {
			hash = hash + 3*c.value | 2 // or the session's value and the transaction's could change places
		}
	}
	return hash
}

// noteChanges follows a statement, and reports whether it changes a setting that a plan can hold. A second change of one is not followed.
func (p *codePlans) noteChanges(s *Session, st *effects.Statement, bind []byte) (changes bool) {
	add := func(c settingChange) {
		if i := slices.IndexFunc(p.changes, func(old settingChange) bool { return old.name == c.name && old.of == c.of }); i >= 0 {
			p.changes[i].value = 0
		} else {
			p.changes = append(p.changes, c)
		}
		changes = true
	}
	anything := st.Flags&effects.ResetsAll != 0 || st.Kind == effects.RollbackTo && len(p.changes) > 0 ||
		slices.ContainsFunc(st.Makes, func(start string) bool { return !strings.Contains(start, ".") })
	for _, set := range st.Sets {
		name, known := s.settingName(set, bind)
		if of, held := aspectOf(name, s.class.db.analyzer); !known {
			anything = true
		} else if held {
			add(settingChange{name, of, s.valueGiven(st, set, name, bind)})
		}
	}
	for of := ofSettings; anything && of < ofMoment; of++ {
		add(settingChange{of: of})
	}
	return changes
}

// valueGiven identifies the value of a statement's change by what is bound to it, or else by its text.
func (s *Session) valueGiven(st *effects.Statement, set effects.Setting, name string, bind []byte) uint64 {
	c := &s.w.Script
	asWritten := c.Active() && c.Query().Statements[c.Next()].Kind == effects.Plain || bind != nil && s.runsToItsEnd(bind)
	switch {
	case !asWritten || !setsAsTold(st) || !st.SetsSure || set.Reset || set.Resets:
	case set.ValueParam == 0:
		return session.HashPair(name, string(s.w.running())) | 2
	case bind != nil:
		if value, _ := boundValue(bind, set.ValueParam); value != nil {
			return session.HashPair(name, string(value)) | 2
		}
	}
	return 0
}

// admit notes statements that are about to be sent, and reports whether the plans must be discarded first.
func (p *codePlans) admit(s *Session, stmts []effects.Statement, bind []byte) (discards bool) {
	w, db := s.w, s.class.db
	var own [aspects]choice
	discards = s.backend.temp.outdatesPlans(s, stmts)
	for i := range stmts {
		st := &stmts[i]
		if st.Kind == effects.Prepare {
			continue
		}
		unseen := s.unseen(st) && s.unbounded(st) || w.stale && effects.TakesSnapshot(st)
		traits := st.Traits
		// A deferred trigger, a cursor or a portal may have its code planned after a later change.
		if (bind == nil || len(bind) > 0) && p.noteChanges(s, st, bind) && p.ran {
			traits |= p.traits
		} else if !st.RunsCode && (!unseen || effects.IsBare(st)) {
			continue
		}
		if unseen || traits&effects.Unread != 0 || st.Flags&effects.Opaque != 0 {
			traits = ^effects.Traits(0)
		}
		p.judge(&s.backend.checks.Checks, db)
		p.ran, p.traits = true, p.traits|traits
		for of := range aspects {
			if of != ofSettings && traits&shownBy[of] == 0 {
				continue
			}
			hash, under := p.present(s, of), &p.under[of]
			if of == ofSettings && traits&effects.PlansSwitched != 0 {
				hash = unknownChoice
			}
			discards = discards || !under.isFreeFor(s) && (!under.is(hash) || p.period != db.reloads.period())
			own[of].note(s, hash)
		}
	}
	if own[ofSettings].hash == 0 && !discards {
		return false
	}
	if discards = discards && w.Status() != wire.Failed && !db.analyzer.Builtin(); discards || p.under[ofSettings].hash == 0 {
		p.under, p.period = [aspects]choice{}, db.reloads.period()
	}
	for of, c := range own {
		if c.hash != 0 {
			p.under[of].note(s, c.hash)
		}
	}
	return discards
}

func (s *Session) discardPlans(role exchange.Role) {
	s.run(sqlDiscardPlans, role).reads = exchange.PlansDiscarded
}

// runAheadOf sends statements of the proxy's just before the client's. One that may commit, or that fails outside a block, must be the first to run in its transaction.
func (s *Session) runAheadOf(stmts []effects.Statement, send func(exchange.Role)) {
	if w := s.w; w.executed || !w.comesFirstInTransaction(stmts) && (w.inBlock() || !effects.AnyOf(stmts, effects.NeedsBlock)) {
		send(exchange.Support)
		return
	}
	s.run(sqlBegin, exchange.Prelude) // with no level, since a Parse may have taken the snapshot
	send(exchange.Prelude)
	s.run(sqlCommit, exchange.Prelude)
	s.w.flight.Committed()
}

// suit reports whether the session's request is likely to keep them.
func (p *codePlans) suit(s *Session) bool {
	for of := ofSettings; of < ofMoment && len(p.changes) == 0; of++ {
		if under := &p.under[of]; under.hash != unknownChoice && !under.isFreeFor(s) && !under.is(s.standingAspect(of)) {
			return false
		}
	}
	return true
}
