package relay

import (
	"iter"
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// PL/pgSQL looks up the types of a function's variables at its first call, and no SQL makes a backend
// forget them. Where the search path chooses among several, as with a table for each tenant,
// the backend then serves only that path, and is replaced for a session that has another.
// It is also replaced once a name that it has looked up has come to mean something else, and for a session
// that has other values of the settings by which a function's text is read.

// compiled is what a backend has done of that.
type compiled struct {
	path    choice // among several types of a name
	role    choice // where that has a say in it
	dialect choice // see Session.dialect

	found    map[string]choice          // see lookups
	meanings map[string]effects.Meaning // of the names, when it may first have looked them up
	declarer *Session                   // nil if there have been several
	checked  effects.Version
	outdated bool   // one of them has changed
	opener   string // the shape with which the present transaction began
	misleads bool   // and in such a way that a transaction which is under way cannot go on with it either
}

// choice is what a backend's functions were compiled under.
type choice struct {
	hash uint64   // zero if none has been
	only *Session // by whom; nil if there have been several
}

// unknownChoice is one that a transaction has changed, or several.
const unknownChoice = 1

func (c *choice) isFreeFor(s *Session) bool { return c.hash == 0 || c.only == s }
func (c *choice) is(hash uint64) bool       { return c.hash == hash && hash != unknownChoice }

func (c *choice) note(s *Session, hash uint64) {
	if c.hash == 0 {
		*c = choice{hash, s}
	}
	if c.only != s {
		c.only = nil
	}
	if c.hash != hash {
		c.hash = unknownChoice
	}
}

// compileSettings are the dialect's that no server reports.
var compileSettings = effects.DialectSettings[1:]

// dialect identifies the session's values of effects.DialectSettings.
func (s *Session) dialect() (hash uint64) {
	if slices.ContainsFunc(compileSettings, s.hasChanged) {
		return unknownChoice
	}
	for _, name := range compileSettings {
		if value, _ := s.settings.Get(name); value != "" && value != session.Blank {
			hash += session.HashPair(name, value)
		}
	}
	if s.reported().Lexing.BackslashEscapes {
		hash += 4
	}
	return hash | 2
}

func (c *compiled) speaks(s *Session) bool {
	return c.dialect.isFreeFor(s) || s.told == nil || c.dialect.is(s.dialect())
}

var errCompiledForAnother = failure.Explained(failure.Because(replay.BackendUnfit, failure.New(failure.CodeSerialization, "a function has been compiled under other settings or another definition")),
	"Its meaning depends on those, and the transaction is tied to that server connection.", "Run the transaction again, or connect again.")

// choiceBy identifies the session's values of some settings, as the statements will find them.
func (s *Session) choiceBy(matters func(name string) bool, values string, stmts []effects.Statement) uint64 {
	computes := func(starts []string) bool {
		return len(starts) > 0 && slices.ContainsFunc([]string{"search_path", "role", "session_authorization"}, func(name string) bool { return matters(name) && startsAny(name, starts) })
	}
	if s.w.delta.Touches(matters) || computes(s.w.doubts.starts) || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return computes(st.Makes) || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return matters(set.Name) })
	}) {
		return unknownChoice
	}
	return session.HashPair("", values) | 2
}

func (s *Session) pathForTypes(stmts []effects.Statement) uint64 {
	return s.choiceBy(isPath, s.searchPath(), stmts)
}

func (s *Session) roleForTypes(stmts []effects.Statement) uint64 {
	user, _ := s.settings.Get("session_authorization")
	role, _ := s.settings.Get("role")
	return s.choiceBy(session.Identity, user+"\x00"+role, stmts)
}

// roleChooses reports whether the session's role has a say in what the names mean.
func (s *Session) roleChooses(names []string) bool {
	analyzer := s.class.db.analyzer
	path := analyzer.KnownSchemas(s.searchPath())
	return slices.ContainsFunc(names, func(name string) bool { return analyzer.RoleChooses(name, path) })
}

// suits reports whether the session may run the functions that the backend has compiled.
// One that is about to be pinned shares nobody's, since it may yet change its path and could not move then.
func (c *compiled) suits(s *Session, stmts []effects.Statement) bool {
	pins := s.movable() && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&pinning != 0 })
	return c.path.isFreeFor(s) || !pins && c.path.is(s.pathForTypes(stmts)) && (c.role.hash == 0 || c.role.is(s.roleForTypes(stmts)))
}

// isCurrent reports whether the types that other sessions have left in the backend's functions are good for this one.
// A session that is tied to the backend is stopped only by a change that gives a variable another type.
func (c *compiled) isCurrent(s *Session) bool {
	if !c.hasOthersTypes(s) {
		return true
	}
	if analyzer := s.class.db.analyzer; c.checked != analyzer.Version() {
		c.checked = analyzer.Version()
		for name, then := range c.meanings {
			now := analyzer.Meaning(name)
			c.outdated, c.misleads = c.outdated || now.Hash != then.Hash, c.misleads || now.Misleads(then)
		}
	}
	if s.w.started || s.pin != 0 {
		return !c.misleads
	}
	return !c.outdated
}

func (c *compiled) hasOthersTypes(s *Session) bool { return len(c.meanings) > 0 && c.declarer != s }

// isFreeFor reports whether no other session has left the backend a compiled function.
func (c *compiled) isFreeFor(s *Session) bool { return c.dialect.isFreeFor(s) && !c.hasOthersTypes(s) }

// retyping is how a migration began that has had to be refused. Its tool will most likely try again, in a new session.
type retyping struct {
	opener string
	until  time.Duration
}

// mustRetype reports whether the session is about to give a name another meaning, and can move now but not afterwards.
func (c *compiled) mustRetype(s *Session, stmts []effects.Statement) bool {
	return c.hasOthersTypes(s) && c.misleads && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return len(st.Retypes) > 0 }) && s.movable()
}

// wouldLikeFresh reports whether a transaction had better begin on a backend that has compiled nothing of others'. A migration
// may go on to change a type, and a pinned session its dialect too. That costs a login, so it is not done for each of a stream of
// locks, but a session's first may be a migration's. A backend is kept for temporary tables unless such a session has had to be refused.
func (c *compiled) wouldLikeFresh(s *Session, stmts []effects.Statement) bool {
	const every = 250 * time.Millisecond
	w, db := s.w, s.class.db
	if w.likesFresh || c.isFreeFor(s) || !s.movable() {
		return false
	}
	retries := w.HasBlock() && db.retyping.opener == c.opener && s.r.now < db.retyping.until
	if c.hasOthersTypes(s) && (retries || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Schema != 0 && !st.RunsCode })) {
		return true
	}
	temporary := slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Defines == effects.Defines })
	if !effects.AnyOf(stmts, effects.Acquires) || effects.AnyOf(stmts, effects.Opaque) || temporary && s.backend.temp.isApart() && !c.hasOthersTypes(s) && !db.pins.unforeseeable ||
		(s.r.now < db.freshPinAt || s.pinsRoutinely(stmts)) && !temporary && (s.pinnedBefore || !c.hasOthersTypes(s)) {
		return false
	}
	db.freshPinAt, s.pinnedBefore = s.r.now+every, true
	return true
}

// seeksFresh reports whether only such a backend will do. One that it would merely like is not worth a login that fails.
func (s *Session) seeksFresh() bool {
	c := s.class
	return s.compilesAnew || s.w.likesFresh && c.failedAt < s.w.clock.Began() && c.planLogin().obstacle == ""
}

// noteRetyped comes ahead of statements whose changes no catalog shows yet.
func (c *compiled) noteRetyped(s *Session, stmts []effects.Statement) {
	for i := range stmts {
		for _, name := range stmts[i].Retypes {
			if _, known := c.meanings[name]; known && c.declarer != s {
				c.outdated, c.misleads = true, true
			}
		}
	}
}

func (c *compiled) noteDeclared(s *Session, names []string) {
	if len(names) == 0 {
		return
	}
	if c.meanings == nil {
		c.meanings, c.declarer = map[string]effects.Meaning{}, s
	} else if c.declarer != s {
		c.declarer = nil
	}
	for _, name := range names {
		if _, known := c.meanings[name]; !known {
			c.meanings[name] = s.class.db.analyzer.Meaning(name)
		}
	}
}

// checkCompiled says whether the statements may run the functions of the session's backend, and notes what they
// will compile if so. Only a read knows at its start that it can move later.
func (s *Session) checkCompiled(stmts []effects.Statement) step {
	w, b, c := s.w, s.backend, &s.backend.compiled
	if w.Status() == wire.Failed && w.started {
		return step{}
	}
	var more needs
	var declares []string
	compiles, runsCode, foresees := false, false, !w.started && !w.read && s.pin == 0 && s.told != nil
	for i := range stmts {
		st := &stmts[i]
		if body := s.executes(st); body != nil {
			compiles, runsCode, declares = compiles || body[0].Compiles, runsCode || body[0].RunsCode, append(declares, body[0].Declares...)
		}
		compiles, runsCode, declares = compiles || st.Compiles, runsCode || st.RunsCode, append(declares, st.Declares...)
	}
	switches := runsCode && s.switchesUnseen(stmts, declares)
	if c.noteRetyped(s, stmts); !w.started && w.query != nil {
		c.opener = w.query.Shape
	}
	onlySets := !w.HasBlock() && len(stmts) > 0 && stmts[0].Assigns && stmts[len(stmts)-1].Assigns // it may be about to change its dialect
	switch {
	case (foresees || len(declares) > 0) && !c.isCurrent(s):
		b.tainted, s.compilesAnew = true, true
	case c.mustRetype(s, stmts), compiles && c.suits(s, stmts) && c.findsOthers(s, stmts), foresees && switches && !c.isFreeFor(s) && s.movable(),
		switches && s.meetsOthersCode(stmts),
		(foresees && !onlySets || runsCode) && !c.speaks(s), s.compilesAnew && foresees && !c.isFreeFor(s):
		s.compilesAnew = true
	case foresees && c.wouldLikeFresh(s, stmts):
		w.likesFresh = true
	case !foresees && !compiles || c.suits(s, stmts):
		if c.noteDeclared(s, declares); compiles {
			c.noteFound(s, stmts)
			if c.path.note(s, s.pathForTypes(stmts)); s.roleChooses(declares) {
				c.role.note(s, s.roleForTypes(stmts))
			}
		}
		if retry := &s.class.db.retyping; retry.opener == c.opener && w.flags&effects.Schema != 0 && len(declares) > 0 {
			*retry = retyping{}
		}
		if runsCode {
			c.dialect.note(s, s.dialect())
			b.private = b.private || switches
		}
		s.compilesAnew = s.compilesAnew && !foresees && (w.started || !runsCode)
		return step{}
	case !s.movable():
		b.tainted = true
	case !w.needs.path && !c.suits(s, nil):
		more.path = true
	default:
		more.noPath = true
	}
	if s.movable() {
		return restartWith(more)
	}
	if s.pin != 0 {
		s.class.db.pins.unforeseeable = true
	}
	if w.flags&effects.Schema != 0 {
		s.class.db.retyping = retyping{c.opener, s.r.now + 10*time.Minute}
	}
	return refuseWith(errCompiledForAnother)
}

// switchesUnseen reports whether statements may compile a function under a dialect or a role that is theirs alone, and that no choice records.
func (s *Session) switchesUnseen(stmts []effects.Statement, declares []string) bool {
	matters := func(to effects.Switch) bool {
		switch to.Name {
		case "role":
			return s.roleChooses(declares)
		case "standard_conforming_strings":
			return to.Value != "on" || s.reported().Lexing.BackslashEscapes
		}
		return !isPath(to.Name)
	}
	return s.w.unreported && s.hasChanged("standard_conforming_strings") || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		if body := s.executes(&st); body != nil {
			st = body[0]
		}
		if st.Conforms {
			return s.reported().Lexing.BackslashEscapes
		}
		return slices.ContainsFunc(st.Switched, matters) ||
			slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return slices.Contains(effects.DialectSettings, set.Name) })
	})
}

// meetsOthersCode reports whether such statements could find a function as another session has compiled it. A role only chooses types.
func (s *Session) meetsOthersCode(stmts []effects.Statement) bool {
	c := &s.backend.compiled
	return !c.role.isFreeFor(s) || !c.dialect.isFreeFor(s) && s.switchesUnseen(stmts, nil)
}

// lookups yields the names in the types of the statements' variables, each with where it is found. That is by a caller's SET clause, if one has any.
func (s *Session) lookups(stmts []effects.Statement) iter.Seq2[string, uint64] {
	analyzer := s.class.db.analyzer
	return func(yield func(string, uint64) bool) {
		for i := range stmts {
			st := &stmts[i]
			if body := s.executes(st); body != nil {
				st = &body[0]
			}
			for j := 0; st.Compiles && j < len(st.Declares); j++ {
				var schemas []string
				for _, to := range st.Switched {
					if isPath(to.Name) {
						schemas = append(schemas, analyzer.SchemaOf(st.Declares[j], to.Value))
					}
				}
				if schemas == nil {
					schemas = []string{analyzer.SchemaOf(st.Declares[j], s.searchPath())}
				}
				slices.Sort(schemas)
				if !yield(st.Declares[j], session.HashPair("", strings.Join(slices.Compact(schemas), ","))|2) {
					return
				}
			}
		}
	}
}

// findsOthers reports whether another session has had the backend find one of those names elsewhere, under the same path of its own.
func (c *compiled) findsOthers(s *Session, stmts []effects.Statement) bool {
	for name, where := range s.lookups(stmts) {
		if earlier := c.found[name]; !earlier.isFreeFor(s) && !earlier.is(where) {
			return true
		}
	}
	return false
}

func (c *compiled) noteFound(s *Session, stmts []effects.Statement) {
	if c.found == nil {
		c.found = map[string]choice{}
	}
	for name, where := range s.lookups(stmts) {
		found := c.found[name]
		found.note(s, where)
		c.found[name] = found
	}
}

// hasChanged reports whether the transaction may have given a setting another value. RESET ALL leaves one that the session has not made.
func (s *Session) hasChanged(name string) bool {
	return s.w.delta.Has(session.Changed, name) || s.w.delta.Any(session.ResetAll) && s.settings.Has(name)
}
