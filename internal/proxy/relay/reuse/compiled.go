package reuse

import (
	"iter"
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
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
	path    Choice // among several types of a name
	role    Choice // where that has a say in it
	dialect Choice // see Request.dialect
	kept    kept

	found    map[string]Choice          // see lookups
	meanings map[string]effects.Meaning // of the names, when it may first have looked them up
	declarer *User                      // nil if there have been several
	checked  effects.Version
	outdated bool   // one of them has changed
	opener   string // the shape with which the present transaction began
	misleads bool   // and in such a way that a transaction which is under way cannot go on with it either
}

// compileSettings are the dialect's that no server reports.
var compileSettings = effects.DialectSettings[1:]

// dialect identifies the session's values of effects.DialectSettings.
func (r *Request) dialect() (hash uint64) {
	if slices.ContainsFunc(compileSettings, r.HasChanged) {
		return UnknownChoice
	}
	for _, name := range compileSettings {
		if value, _ := r.Settings.Get(name); value != "" && value != session.Blank {
			hash += session.HashPair(name, value)
		}
	}
	if r.Source.Lexing().BackslashEscapes {
		hash += 4
	}
	return hash | 2
}

func (c *compiled) speaks(r *Request) bool {
	return c.dialect.IsFreeFor(r.User) || !r.Greeted || c.dialect.is(r.dialect())
}

var errCompiledForAnother = failure.Explained(failure.Because(replay.BackendUnfit, failure.New(failure.CodeSerialization, "a function has been compiled under other settings or another definition")),
	"Its meaning depends on those, and the transaction is tied to that server connection.", "Run the transaction again, or connect again.")

// choiceBy identifies the session's values of some settings, as the statements will find them.
func (r *Request) choiceBy(matters func(name string) bool, values string, stmts []effects.Statement) uint64 {
	computes := func(starts []string) bool {
		return len(starts) > 0 && slices.ContainsFunc([]string{"search_path", "role", "session_authorization"}, func(name string) bool { return matters(name) && outline.StartsAny(name, starts) })
	}
	if r.Delta.Touches(matters) || computes(r.Server.Computed()) || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return computes(st.Makes) || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return matters(set.Name) })
	}) {
		return UnknownChoice
	}
	return session.HashPair("", values) | 2
}

func (r *Request) pathForTypes(stmts []effects.Statement) uint64 {
	return r.choiceByPath(r.Standing("search_path"), stmts)
}

// choiceByPath identifies what the session's search path finds. A reload may change the server's.
func (r *Request) choiceByPath(found string, stmts []effects.Statement) uint64 {
	hash := r.choiceBy(outline.IsPath, found, stmts)
	if hash != UnknownChoice && r.Server.Path() == "" {
		return uint64(r.Server.Configured("search_path")) | 2
	}
	return hash
}

func (r *Request) roleForTypes(stmts []effects.Statement) uint64 {
	user, _ := r.Settings.Get("session_authorization")
	role, _ := r.Settings.Get("role")
	return r.choiceBy(session.Identity, user+"\x00"+role, stmts)
}

// roleChooses reports whether the session's role has a say in what the names mean.
func (r *Request) roleChooses(names []string) bool {
	analyzer := r.Analyzer
	path := analyzer.KnownSchemas(r.Standing("search_path"))
	return slices.ContainsFunc(names, func(name string) bool { return analyzer.RoleChooses(name, path) })
}

// suits reports whether the session may run the functions that the backend has compiled.
// One that is about to be pinned shares nobody's, since it may yet change its path and could not move then.
func (c *compiled) suits(r *Request, stmts []effects.Statement) bool {
	pins := effects.AnyOf(stmts, effects.Acquires|effects.Opaque) && r.Source.Movable()
	return c.path.IsFreeFor(r.User) || !pins && c.path.is(r.pathForTypes(stmts)) && (c.role.hash == 0 || c.role.is(r.roleForTypes(stmts)))
}

// isCurrent reports whether the types that other sessions have left in the backend's functions are good for this one.
// A session that is tied to the backend is stopped only by a change that gives a variable another type.
func (c *compiled) isCurrent(r *Request) bool {
	if !c.hasOthersTypes(r.User) {
		return true
	}
	if analyzer := r.Analyzer; c.checked != analyzer.Version() {
		c.checked = analyzer.Version()
		for name, then := range c.meanings {
			now := analyzer.Meaning(name)
			c.outdated, c.misleads = c.outdated || now.Hash != then.Hash, c.misleads || now.Misleads(then)
		}
	}
	if r.Started || r.Pin != 0 {
		return !c.misleads
	}
	return !c.outdated
}

// BorrowsTypes reports whether a change that its transaction has met could show it to have run with an old type.
func (u *User) BorrowsTypes() bool { return u.borrowsTypes }

// HasMisled reports whether one has, as when a statement has waited for that change's lock. Its own changes were foreseen.
func (b *Backend) HasMisled(r *Request) bool {
	return r.User.borrowsTypes && r.Flags&effects.Schema == 0 && !b.compiled.isCurrent(r)
}

func (c *compiled) hasOthersTypes(u *User) bool { return len(c.meanings) > 0 && c.declarer != u }

// IsFreeFor reports whether no other session has left the backend a compiled function or a kept expression.
func (c *compiled) IsFreeFor(u *User) bool { return c.dialect.IsFreeFor(u) && !c.hasOthersTypes(u) }

// retyping is how a migration began that has had to be refused. Its tool will most likely try again, in a new session.
type retyping struct {
	opener string
	until  time.Duration
}

// mustRetype reports whether the session is about to give a name another meaning, and can move now but not afterwards.
func (c *compiled) mustRetype(r *Request, stmts []effects.Statement) bool {
	return c.hasOthersTypes(r.User) && c.misleads && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return len(st.Retypes) > 0 }) && r.Source.Movable()
}

// wouldLikeFresh reports whether a transaction had better begin on a backend that has compiled nothing of others'. A migration
// may go on to change a type, and a pinned session its dialect too. That costs a login, so it is not done for each of a stream of
// locks, but a new session's first may be a migration's. A backend is kept for temporary tables unless such a session has had to be refused.
func (b *Backend) wouldLikeFresh(r *Request, stmts []effects.Statement) bool {
	const every, isNew = 250 * time.Millisecond, 3 * time.Second
	db, c := r.DB, &b.compiled
	if r.Needs.likesFresh || c.IsFreeFor(r.User) || !r.Source.Movable() {
		return false
	}
	retries := r.Block && db.retyping.opener == c.opener && r.Now < db.retyping.until
	if c.hasOthersTypes(r.User) && (retries || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Schema != 0 && !st.RunsCode })) {
		return true
	}
	temporary := slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Defines == effects.Defines })
	if !effects.AnyOf(stmts, effects.Acquires) || effects.AnyOf(stmts, effects.Opaque) || temporary && b.IsApart() && !c.hasOthersTypes(r.User) && !db.pins.unforeseeable ||
		(r.Now < db.freshPinAt || r.PinsRoutinely(stmts)) && !temporary && (r.User.pinnedBefore || r.Now-r.LoggedIn > isNew || !c.hasOthersTypes(r.User)) {
		return false
	}
	db.freshPinAt, r.User.pinnedBefore = r.Now+every, true
	return true
}

// noteRetyped comes ahead of statements whose changes no catalog shows yet.
func (c *compiled) noteRetyped(r *Request, stmts []effects.Statement) {
	for i := range stmts {
		for _, name := range stmts[i].Retypes {
			if _, known := c.meanings[name]; known && c.declarer != r.User {
				c.outdated, c.misleads = true, true
			}
		}
	}
}

func (c *compiled) noteDeclared(r *Request, names []string) {
	if len(names) == 0 {
		return
	}
	if c.meanings == nil {
		c.meanings, c.declarer = map[string]effects.Meaning{}, r.User
	} else if c.declarer != r.User {
		c.declarer = nil
	}
	for _, name := range names {
		if _, known := c.meanings[name]; !known {
			c.meanings[name] = r.Analyzer.Meaning(name)
		}
	}
}

// CheckCompiled says whether the statements may run the functions of the session's backend, and notes what they
// will compile if so. Only a read knows at its start that it can move later.
func (b *Backend) CheckCompiled(r *Request, stmts []effects.Statement) flow.Step {
	c := &b.compiled
	if r.Failed && r.Started {
		return flow.Step{}
	}
	var more flow.Needs
	var declares []string
	compiles, runsCode, foresees := false, false, !r.Started && !r.Read && r.Pin == 0 && r.Greeted
	for i := range stmts {
		st := &stmts[i]
		if body := r.Executes(st); body != nil {
			compiles, runsCode, declares = compiles || body[0].Compiles, runsCode || body[0].RunsCode, appendMeant(declares, &body[0])
		}
		compiles, runsCode, declares = compiles || st.Compiles, runsCode || st.RunsCode, appendMeant(declares, st)
	}
	switches := runsCode && r.switchesUnseen(stmts, declares)
	if c.noteRetyped(r, stmts); !r.Started && r.Query != nil {
		c.opener = r.Query.Shape
	}
	onlySets := !r.Block && len(stmts) > 0 && stmts[0].Assigns && stmts[len(stmts)-1].Assigns // it may be about to change its dialect
	misled := c.kept.misleads(r, stmts) || foresees && !onlySets && c.kept.mayMislead(r, stmts)
	switch {
	case (foresees || len(declares) > 0) && !c.isCurrent(r):
		b.Taint()
		r.User.compilesAnew = true
	case misled && !r.Needs.Kept && r.Source.Movable():
		more.Kept = true
	case c.mustRetype(r, stmts), compiles && c.suits(r, stmts) && c.findsOthers(r, stmts), foresees && switches && !c.IsFreeFor(r.User) && r.Source.Movable(),
		switches && b.meetsOthersCode(r, stmts), misled,
		(foresees && !onlySets || runsCode) && !c.speaks(r), r.User.compilesAnew && foresees && !c.IsFreeFor(r.User):
		r.User.compilesAnew = true
	case foresees && b.wouldLikeFresh(r, stmts):
		r.Needs.likesFresh = true
	case !foresees && !compiles || c.suits(r, stmts):
		r.User.borrowsTypes = r.User.borrowsTypes && r.Started || c.hasOthersTypes(r.User) && slices.ContainsFunc(declares, effects.IsColumn)
		c.kept.note(r, stmts)
		if c.noteDeclared(r, declares); compiles {
			c.noteFound(r, stmts)
			if c.path.Note(r.User, r.pathForTypes(stmts)); r.roleChooses(declares) {
				c.role.Note(r.User, r.roleForTypes(stmts))
			}
		}
		if retry := &r.DB.retyping; retry.opener == c.opener && r.Flags&effects.Schema != 0 && len(declares) > 0 {
			*retry = retyping{}
		}
		if runsCode {
			c.dialect.Note(r.User, r.dialect())
			if switches {
				b.MakePrivate()
			}
		}
		r.User.compilesAnew = r.User.compilesAnew && !foresees && (r.Started || !runsCode && len(declares) == 0)
		return flow.Step{}
	case !r.Source.Movable():
		b.Taint()
	case !r.Needs.Path && !c.suits(r, nil):
		more.Path = true
	default:
		more.NoPath = true
	}
	if r.Source.Movable() {
		return flow.RestartWith(more)
	}
	if r.Pin != 0 {
		r.DB.pins.unforeseeable = true
	}
	if r.Flags&effects.Schema != 0 {
		r.DB.retyping = retyping{c.opener, r.Now + 10*time.Minute}
	}
	return flow.RefuseWith(errCompiledForAnother)
}

// appendMeant appends the names whose meanings a statement may leave on the backend for good.
func appendMeant(names []string, st *effects.Statement) []string {
	if st.Kept != nil {
		names = append(names, st.Kept.Functions...)
	}
	return append(names, st.Declares...)
}

// switchesUnseen reports whether statements may compile a function under a dialect or a role that is theirs alone, and that no choice records.
func (r *Request) switchesUnseen(stmts []effects.Statement, declares []string) bool {
	matters := func(to effects.Switch) bool {
		switch to.Name {
		case "role":
			return r.roleChooses(declares)
		case "standard_conforming_strings":
			return to.Value != "on" || r.Source.Lexing().BackslashEscapes
		}
		return !outline.IsPath(to.Name)
	}
	return r.Unreported && r.HasChanged("standard_conforming_strings") || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		if body := r.Executes(&st); body != nil {
			st = body[0]
		}
		if st.Conforms {
			return r.Source.Lexing().BackslashEscapes
		}
		return slices.ContainsFunc(st.Switched, matters) ||
			slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return slices.Contains(effects.DialectSettings, set.Name) })
	})
}

// meetsOthersCode reports whether such statements could find a function as another session has compiled it. A role only chooses types.
func (b *Backend) meetsOthersCode(r *Request, stmts []effects.Statement) bool {
	c := &b.compiled
	return !c.role.IsFreeFor(r.User) || !c.dialect.IsFreeFor(r.User) && r.switchesUnseen(stmts, nil)
}

// lookups yields the names in the types of the statements' variables, each with where it is found. That is by a caller's SET clause, if one has any.
func (r *Request) lookups(stmts []effects.Statement) iter.Seq2[string, uint64] {
	analyzer := r.Analyzer
	return func(yield func(string, uint64) bool) {
		for i := range stmts {
			st := &stmts[i]
			if body := r.Executes(st); body != nil {
				st = &body[0]
			}
			for j := 0; st.Compiles && j < len(st.Declares); j++ {
				var schemas []string
				for _, to := range st.Switched {
					if outline.IsPath(to.Name) {
						schemas = append(schemas, analyzer.SchemaOf(st.Declares[j], to.Value))
					}
				}
				if schemas == nil {
					schemas = []string{analyzer.SchemaOf(st.Declares[j], r.Server.Path())}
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
func (c *compiled) findsOthers(r *Request, stmts []effects.Statement) bool {
	for name, where := range r.lookups(stmts) {
		if earlier := c.found[name]; !earlier.IsFreeFor(r.User) && !earlier.is(where) {
			return true
		}
	}
	return false
}

func (c *compiled) noteFound(r *Request, stmts []effects.Statement) {
	if c.found == nil {
		c.found = map[string]Choice{}
	}
	for name, where := range r.lookups(stmts) {
		found := c.found[name]
		found.Note(r.User, where)
		c.found[name] = found
	}
}

// SeeksFresh reports whether only a backend that has compiled nothing of others' will do. One that the session would merely like is not worth a login that fails.
func (r *Request) SeeksFresh() bool {
	return r.User.compilesAnew || r.Needs.likesFresh && r.Server.MayOpen()
}

// NeedsFreshBackend moves the transaction to a backend that has run no other session's code, or else the session's next.
func (r *Request) NeedsFreshBackend(refusal *wire.Error) flow.Step {
	if r.User.compilesAnew = true; r.Source.Movable() {
		return flow.RestartWith(flow.Needs{})
	}
	return flow.RefuseWith(refusal)
}
