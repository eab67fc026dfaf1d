package relay

import (
	"slices"

	"holdfast/internal/effects"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// PL/pgSQL looks up the types of a function's variables at its first call, and no SQL makes a backend
// forget them. Where the search path chooses among several, as with a table for each tenant,
// the backend then serves only that path, and is replaced for a session that has another.
// It is also replaced once a name that it has looked up has come to mean something else.

// compiled is what a backend has done of that.
type compiled struct {
	path uint64   // under which it has chosen among several; zero if it has not
	only *Session // nil if there have been several

	meanings map[string]effects.Meaning // of the names, when it may first have looked them up
	declarer *Session                   // nil if there have been several
	checked  effects.Version
	outdated bool // one of them has changed
	misleads bool // and in such a way that a transaction which is under way cannot go on with it either
}

// unknownPath is one that a transaction has changed, or several.
const unknownPath = 1

var errCompiledForAnother = explained(newError(codeSerialization, "a function has been compiled under another search path or definition"),
	"The types of its variables depend on those, and the transaction is tied to that server connection.", "Run the transaction again, or connect again.")

// pathForTypes identifies the schemas in which the session finds a type.
func (s *Session) pathForTypes(stmts []effects.Statement) uint64 {
	matters := func(name string) bool { return isPath(name) || session.Identity(name) }
	if s.w.delta.Touches(matters) || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return matters(set.Name) })
	}) {
		return unknownPath
	}
	path := s.searchPath()
	for _, name := range identity {
		role, _ := s.settings.Get(name)
		path += "," + s.class.db.analyzer.KnownSchemas(`"`+role+`"`)
	}
	return session.HashPair("search_path", path) | 2
}

// suits reports whether the session may run the functions that the backend has compiled.
// One that is about to be pinned shares nobody's, since it may yet change its path and could not move then.
func (c *compiled) suits(s *Session, stmts []effects.Statement) bool {
	pins := s.movable() && slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&pinning != 0 })
	return c.path == 0 || c.only == s || !pins && c.path != unknownPath && c.path == s.pathForTypes(stmts)
}

// isCurrent reports whether the types that other sessions have left in the backend's functions are good for this one.
// A change that comes in the midst of its transaction may go unnoticed, as on a connection of its own that had called them before.
// One that defines something starts afresh, since it may give a name another meaning and could not move then.
func (c *compiled) isCurrent(s *Session, stmts []effects.Statement) bool {
	if len(c.meanings) == 0 || c.declarer == s {
		return true
	}
	if analyzer := s.class.db.analyzer; c.checked != analyzer.Version() {
		c.checked = analyzer.Version()
		for name, then := range c.meanings {
			now := analyzer.Meaning(name)
			c.outdated, c.misleads = c.outdated || now != then, c.misleads || now.Several && !then.Several
		}
	}
	if s.w.started || s.pin != "" {
		return !c.misleads
	}
	return !c.outdated && !s.compilesAnew && !slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Defines == effects.Defines })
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

// compilesItsOwn reports whether the statements may run on the session's backend. If not, the session
// is on its way to another, or the request has failed. Only a read knows at its start that it can move later.
func (s *Session) compilesItsOwn(stmts []effects.Statement) bool {
	w, b, c := s.w, s.backend, &s.backend.compiled
	if w.status == wire.Failed && w.started {
		return true
	}
	var declares []string
	compiles, foresees := false, !w.started && !w.read && s.pin == "" && s.told != nil
	for i := range stmts {
		st := &stmts[i]
		if body := s.executes(st); body != nil {
			compiles, declares = compiles || body[0].Compiles, append(declares, body[0].Declares...)
		}
		compiles, declares = compiles || st.Compiles, append(declares, st.Declares...)
	}
	c.noteRetyped(s, stmts)
	switch {
	case (foresees || len(declares) > 0) && !c.isCurrent(s, stmts):
		s.compilesAnew = s.compilesAnew || w.started
	case !foresees && !compiles || c.suits(s, stmts):
		if c.noteDeclared(s, declares); compiles {
			c.note(s, s.pathForTypes(stmts))
		}
		s.compilesAnew = s.compilesAnew && !foresees
		return true
	}
	switch b.tainted = true; {
	case !s.movable():
		s.refuse(errCompiledForAnother)
	case !w.started:
		w.seat, w.unstacked, w.short = alone, true, false
		s.release()
		s.route()
	case s.caughtUp():
		s.rerun()
	}
	return false
}

func (c *compiled) note(s *Session, path uint64) {
	switch {
	case c.path == 0:
		c.path, c.only = path, s
	case c.only != s:
		c.only = nil
	case c.path != path:
		c.path = unknownPath
	}
}
