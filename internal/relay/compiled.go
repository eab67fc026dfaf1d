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

// compiled is what a backend has done of that.
type compiled struct {
	path uint64   // under which; zero if it has done none
	only *Session // nil if there have been several
}

// unknownPath is one that a transaction has changed, or several.
const unknownPath = 1

var errCompiledForAnother = explained(newError(codeSerialization, "a function has been compiled under another search path"),
	"The types of its variables depend on the path, and the transaction is tied to that server connection.", "Run the transaction again, or connect again.")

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

// compilesItsOwn reports whether the statements may run on the session's backend. If not, the session
// is on its way to another, or the request has failed. Only a read knows at its start that it can move later.
func (s *Session) compilesItsOwn(stmts []effects.Statement) bool {
	w, b, compiles := s.w, s.backend, false
	for i := range stmts {
		body := s.executes(&stmts[i])
		compiles = compiles || stmts[i].Compiles || body != nil && body[0].Compiles
	}
	switch c := &b.compiled; {
	case w.status == wire.Failed && w.started, !compiles && (w.started || w.read || s.pin != "" || s.told == nil):
		return true
	case c.suits(s, stmts):
		if compiles {
			c.note(s, s.pathForTypes(stmts))
		}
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
		*c = compiled{path, s}
	case c.only != s:
		c.only = nil
	case c.path != path:
		c.path = unknownPath
	}
}
