package reuse

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A backend keeps the plans of the functions that it has run, and of statements in which it has folded one.
// Those can hold the settings, the rights or the time of whoever had them made. So they are
// discarded just before code runs, if they were made for another session that differed in a way which that code can show.

// An Aspect is one thing that such a plan can hold.
type Aspect int

const (
	ofSettings Aspect = iota // all but those below
	ofZone
	ofRole
	ofMoment
	aspects
)

// shownBy lists the traits of the code whose plans hold each aspect. Any code's hold the first.
var shownBy = [aspects]effects.Traits{ofZone: effects.PlansByZone | effects.FoldsSetting, ofRole: effects.PlansByRole, ofMoment: effects.PlansByMoment}

// codePlans is what a backend's were made under.
type codePlans struct {
	under  [aspects]Choice
	period *reloads.Period

	schemas schemaUse
	owed    owedDiscard

	// A session has left before it was known what it had run. This is the first check since, and the catalog of that time.
	unjudged   schemawatch.Check
	unjudgedAt effects.Version

	// These are of the transaction that the backend was last sent.
	changes []settingChange
	ran     bool           // code
	traits  effects.Traits // of that
}

// owedDiscard is one that under takes for done, and that the server has yet to confirm. An error has it skip all up to the next Sync.
type owedDiscard struct {
	number uint32 // counts the times that one has been needed
	open   bool
	ahead  bool // it has been sent since the last Sync, so that what is sent now runs only behind it
}

// settingChange identifies the value that a transaction has given a setting. Zero is one that is not known.
type settingChange struct {
	name  string
	of    Aspect
	value uint64
}

// doubt has the next session that runs code discard them.
func (p *codePlans) doubt() { p.under[ofSettings] = Choice{hash: UnknownChoice} }

// judge doubts them after such a session, unless the catalog has turned out to be as it was. That is so after ANALYZE or a temporary object.
func (p *codePlans) judge(checks *schemawatch.Checks, refreshes *schemawatch.Refreshes, now effects.Version) {
	needed, known := checks.Needed()
	if p.unjudged != 0 && (!checks.Answered(p.unjudged) || !known || !refreshes.CoverAll(needed) || now != p.unjudgedAt) {
		p.doubt()
	}
	p.unjudged = 0
}

func (p *codePlans) begin() {
	p.changes, p.ran, p.traits, p.schemas.asked, p.owed.ahead = p.changes[:0], false, 0, nil, false
}

// aspectOf says how a plan can hold a setting. The server itself plans again for another search path.
func aspectOf(name string, a *effects.Analyzer) (_ Aspect, held bool) {
	switch name {
	case "timezone", "timezone_abbreviations", "datestyle", "intervalstyle":
		return ofZone, true
	case "role", "session_authorization":
		return ofRole, true
	case "search_path", "client_encoding", "synchronous_commit":
		return 0, false
	}
	return ofSettings, outline.AffectsParsing(name) || outline.PlanMayHold(name, a) && !strings.HasPrefix(name, "transaction_")
}

// Aspects identifies the values of settings by each Aspect.
type Aspects [aspects]uint64

// HashAspects identifies a session's values of those.
func HashAspects(settings *session.Settings, a *effects.Analyzer) (hashes Aspects) {
	for name, value := range settings.All() {
		if of, held := aspectOf(name, a); held {
			hashes[of] += session.HashPair(name, value)
		}
	}
	return hashes
}

// standingAspect identifies one of the session's, as a transaction finds it.
func (r *Request) standingAspect(of Aspect) uint64 {
	if of == ofMoment {
		return UnknownChoice
	}
	return r.Server.Planning(of) | 2
}

// present is standingAspect after the transaction's changes.
func (p *codePlans) present(r *Request, of Aspect) uint64 { return p.changed(r.standingAspect(of), of) }

func (p *codePlans) changed(hash uint64, of Aspect) uint64 {
	for _, c := range p.changes {
		if c.of == of && c.value == 0 {
			return UnknownChoice
		} else if c.of == of {
			hash = hash + 3*c.value | 2 // or the session's value and the transaction's could change places
		}
	}
	return hash
}

// Role identifies that of a session with those settings, whose transaction may have changed it. It is zero if it is not known.
func (b *Backend) Role(standing *Aspects, changed bool) uint64 {
	before := standing[ofRole] | 2
	if !changed {
		return before
	}
	if now := b.plans.changed(before, ofRole); now != UnknownChoice && now != before {
		return now
	}
	return 0
}

// noteChanges follows a statement, and reports whether it changes a setting that a plan can hold. A second change of one is not followed.
func (p *codePlans) noteChanges(r *Request, st *effects.Statement, bind []byte) (changes bool) {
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
		name, known := r.SettingName(set, bind)
		if of, held := aspectOf(name, r.Analyzer); !known {
			anything = true
		} else if held {
			add(settingChange{name, of, r.valueGiven(st, set, name, bind)})
		}
	}
	for of := ofSettings; anything && of < ofMoment; of++ {
		add(settingChange{of: of})
	}
	return changes
}

// valueGiven identifies the value of a statement's change by what is bound to it, or else by its text.
func (r *Request) valueGiven(st *effects.Statement, set effects.Setting, name string, bind []byte) uint64 {
	switch {
	case !r.Server.RunsAsWritten(bind) || !outline.SetsAsTold(st) || !st.SetsSure || set.Reset || set.Resets:
	case set.ValueParam == 0:
		return session.HashPair(name, string(r.Source.Running())) | 2
	case bind != nil:
		if value, _ := exchange.BoundValue(bind, set.ValueParam); value != nil {
			return session.HashPair(name, string(value)) | 2
		}
	}
	return 0
}

// Admit notes statements that are about to be sent, and reports whether the plans must be discarded first.
func (b *Backend) Admit(r *Request, checks *schemawatch.Checks, stmts []effects.Statement, bind []byte) (discards bool) {
	p := &b.plans
	var own [aspects]Choice
	discards = b.temp.outdatesPlans(r, stmts)
	for i := range stmts {
		st := &stmts[i]
		if st.Kind == effects.Prepare {
			continue
		}
		unseen := r.Source.Unseen(st) && r.Unbounded(st) || r.Stale && effects.TakesSnapshot(st)
		traits := st.Traits
		// A deferred trigger, a cursor or a portal may have its code planned after a later change.
		if (bind == nil || len(bind) > 0) && p.noteChanges(r, st, bind) && p.ran {
			traits |= p.traits
		} else if !st.RunsCode && (!unseen || effects.IsBare(st)) {
			continue
		}
		if unseen || traits&effects.Unread != 0 || st.Flags&effects.Opaque != 0 {
			traits = ^effects.Traits(0)
		}
		if traits&effects.HasSteadyRecord != 0 && (b.temp.exists || effects.AnyOf(stmts, effects.Holds)) {
			traits |= effects.PlansByMoment
		}
		p.judge(checks, r.Refreshes, r.Analyzer.Version())
		p.ran, p.traits = true, p.traits|traits
		for of := range aspects {
			if of != ofSettings && traits&shownBy[of] == 0 {
				continue
			}
			hash, under := p.present(r, of), &p.under[of]
			if of == ofSettings && traits&effects.PlansSwitched != 0 {
				hash = UnknownChoice
			}
			discards = discards || !under.IsFreeFor(r.User) && (!under.is(hash) || p.period != r.Reloads.Period())
			own[of].Note(r.User, hash)
		}
	}
	if own[ofSettings].hash == 0 && !discards {
		return false
	}
	if discards = discards && !r.Failed && !r.Analyzer.Builtin(); discards || p.under[ofSettings].hash == 0 {
		p.under, p.period = [aspects]Choice{}, r.Reloads.Period()
	}
	if discards {
		p.owed = owedDiscard{number: p.owed.number + 1, open: true}
	}
	for of, c := range own {
		if c.hash != 0 {
			p.under[of].Note(r.User, c.hash)
		}
	}
	return p.owed.open && !p.owed.ahead && !r.Failed
}

// suit reports whether the session's request is likely to keep them.
func (p *codePlans) suit(r *Request) bool {
	for of := ofSettings; of < ofMoment && len(p.changes) == 0; of++ {
		if under := &p.under[of]; under.hash != UnknownChoice && !under.IsFreeFor(r.User) && !under.is(r.standingAspect(of)) {
			return false
		}
	}
	return true
}

// BeginTransaction comes ahead of a transaction's prelude. On a replica, the session's own earlier
// read may have come too early and been dropped. So what a plan holds of a moment there is good for one transaction.
func (b *Backend) BeginTransaction(replica bool) {
	if b.plans.begin(); replica {
		b.plans.under[ofMoment].only = nil
	}
}

// DiscardSent follows a DISCARD PLANS, and returns its number for Discarded.
func (b *Backend) DiscardSent() uint32 {
	b.plans.owed.ahead = true
	return b.plans.owed.number
}

// SyncSent follows a message from which the server goes on after an error.
func (b *Backend) SyncSent() { b.plans.owed.ahead = false }

// Discarded follows one that has run, or without which the backend is given up.
func (b *Backend) Discarded(number uint32) {
	if owed := &b.plans.owed; owed.number == number {
		owed.open = false
	}
}

// ReviewPlans comes ahead of a scrub, under that catalog.
func (b *Backend) ReviewPlans(now effects.Version, checks *schemawatch.Checks) {
	if p := &b.plans; b.use.since != now || p.unjudged != 0 && p.unjudgedAt != now {
		p.doubt() // they may be of code that was never seen, or have names that now mean something else
	} else if b.soiledBy == somebody {
		p.unjudged, p.unjudgedAt = checks.Next(), now
	}
}

// PlanFor follows a discard after which the session may plan anything, unfollowed.
func (b *Backend) PlanFor(u *User) {
	u.leftTraces = true
	for of := range b.plans.under {
		b.plans.under[of] = Choice{UnknownChoice, u}
	}
}

// RunsOthersPlans reports whether the present transaction runs code, of which other sessions may have made the plans.
func (b *Backend) RunsOthersPlans(u *User) bool {
	return b.plans.ran && !b.plans.under[ofSettings].IsFreeFor(u)
}

// MayHaveAnySetting reports whether code may have changed settings that no analysis has shown.
func (b *Backend) MayHaveAnySetting() bool {
	return b.plans.traits&effects.Unread != 0 || b.soiledBy != nil
}
