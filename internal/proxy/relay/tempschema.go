package relay

import (
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A backend keeps its temporary schema for life, and a session that has never made one could tell. So the backend is set apart for
// sessions that have one, or whose transaction begins by making one. They get it scrubbed. See journal/temporary-schemas.md.
//
// Sequelize makes a temporary function in the middle of a block, and with many sessions would set backends apart faster than they can be
// replaced. Past a rate, those stay shared. A statement that could tell then moves, or is refused. A lookup of objects is not worth a transaction that has begun.

// tempSchema is what a backend has of that.
type tempSchema struct {
	exists    bool // or may
	shared    bool
	functions int      // that it has made
	tablesBy  *Session // which has made temporary relations since any other session had the backend

	askedBy *Session // whose open transaction may have made one
	found   bool     // by the latest epilogue
}

func (t *tempSchema) isApart() bool { return t.exists && !t.shared }

// changeHands follows a scrub.
func (t *tempSchema) changeHands() { t.tablesBy = nil }

// setApart is for a backend that may have a temporary relation of the session's.
func (t *tempSchema) setApart(s *Session) { t.exists, t.shared, t.tablesBy = true, false, s }

// showsTo reports whether the backend has a temporary schema that the session must not meet.
func (t *tempSchema) showsTo(s *Session) bool {
	return t.exists && !s.hasTempSchema && (s.w.needs.noTempSchema || !t.shared && !s.beginsTempSchema())
}

// outdatesPlans reports whether statements may make a temporary relation that hides another. The server parses
// all statements again for a connection's first, and never for a later one.
func (t *tempSchema) outdatesPlans(s *Session, stmts []effects.Statement) bool {
	return t.exists && t.tablesBy != s && slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.Flags&(effects.Defines|effects.Unparsed) == effects.Defines
	})
}

// got takes the first column of probe.Holdings, and leaves it in the row.
func (t *tempSchema) got(row wire.Reader) { t.found = row.Value() != nil }

// apartRate bounds how many backends of a class are set apart for temporary functions.
type apartRate struct{ paidTo time.Duration }

func (a *apartRate) allows(now time.Duration) bool {
	const burst, every = 32, time.Second
	if a.paidTo >= now+burst*every {
		return false
	}
	a.paidTo = max(a.paidTo, now) + every
	return true
}

// mayMakeTemporary is for any temporary object but a function that its own text drops.
func mayMakeTemporary(st *effects.Statement) bool {
	return st.Flags&(effects.Defines|effects.Acquires|effects.Opaque) == effects.Defines|effects.Acquires
}

// makesTempSchema reports whether a statement gives its session one before it runs anything.
func makesTempSchema(st *effects.Statement) bool {
	return st.Traits&effects.MakesTemporaryFunction != 0 || mayMakeTemporary(st) && len(st.Retypes) > 0 && !st.RunsCode
}

// beginsTempSchema reports whether the transaction makes one before it evaluates anything.
func (s *Session) beginsTempSchema() bool {
	if s.w.first == nil {
		return false
	}
	stmts := s.w.first.Statements
	i := slices.IndexFunc(stmts, func(st effects.Statement) bool { return !effects.OpensBlock(&st) && !effects.IsBare(&st) })
	return i >= 0 && makesTempSchema(&stmts[i])
}

// likesTempSchema reports whether the session had better leave the other backends to those who need them.
func (s *Session) likesTempSchema() bool { return s.hasTempSchema || s.beginsTempSchema() }

// idleApart returns the backend that has been set apart, suits the session and was used last, or nil.
func (s *Session) idleApart(l *pool.Line) (latest *pool.Backend) {
	for _, b := range s.r.backends {
		if b.temp.isApart() && b.Line == l && b.State == pool.Idle && (latest == nil || b.Since > latest.Since) && b.Fit(s) != replace {
			latest = &b.Backend
		}
	}
	return latest
}

// noteTemporary follows a statement that is being sent.
func (s *Session) noteTemporary(st *effects.Statement) {
	w, b, t := s.w, s.backend, &s.backend.temp
	if st.Traits&effects.MakesTemporaryFunction != 0 {
		const most = 1000 // PL/pgSQL never frees one that it has compiled
		if !t.exists {
			t.exists, t.shared = true, !s.class.apart.allows(s.r.now)
		}
		t.functions++
		b.tainted = b.tainted || t.functions > most
	}
	if mayMakeTemporary(st) {
		t.setApart(s)
	}
	if makesTempSchema(st) || mayMakeTemporary(st) {
		t.askedBy = s
	}
	// No catalog shows what temporary objects lead to, and a function keeps the types that it has found among them.
	if mayMakeTemporary(st) || w.made.anything && t.tablesBy == s || s.pin&session.TemporaryObjects != 0 {
		b.private = b.private || st.Traits&(effects.AttachesCode|effects.DeclaresUnknown) != 0 || len(st.Declares) > 0 || st.Splices || st.Flags&effects.Outside != 0 ||
			mayMakeTemporary(st) && st.Flags&effects.Schema != 0 // such as a type
	}
}

// noteSchemaAsked has the epilogue look for a temporary schema that current_schema() may make under a path which ends with the transaction.
func (w *work) noteSchemaAsked(st *effects.Statement) {
	if st.Traits&effects.AsksSchema != 0 && !w.replica && (st.Traits&effects.HasTemporaryPath != 0 || w.anywhere || strings.Contains(strings.ToLower(w.spelt), "pg_temp")) {
		w.flags |= effects.Holds
	}
}

// settleTempSchema follows a transaction on the primary. One that is rolled back takes a new temporary schema with it.
func (s *Session) settleTempSchema() {
	w, t := s.w, &s.backend.temp
	switch read := w.holdings.read; {
	case s.pathMakesTempSchema(), s.pin&session.TemporaryObjects != 0 && t.tablesBy != s, read && t.found && !t.exists:
		t.setApart(s)
		s.hasTempSchema, s.backend.private = true, true // no statement has shown what it made
	case read && !t.found:
		*t = tempSchema{functions: t.functions}
	case t.askedBy == s && !w.commit.Failed(), s.pin&session.TemporaryObjects != 0:
		s.hasTempSchema = true
	case !s.hasTempSchema:
		t.changeHands()
	}
	t.askedBy = nil
}

// pathMakesTempSchema reports whether the search path creates there, so that even current_schema() makes one.
func (s *Session) pathMakesTempSchema() bool {
	ahead, _, has := strings.Cut(s.searchPath(), "pg_temp")
	return has && strings.Trim(strings.ReplaceAll(s.class.db.analyzer.KnownSchemas(strings.TrimRight(ahead, `", `)), "$user", ""), ",") == ""
}

var discardTemp = wire.AppendText(nil, wire.Query, []byte("DISCARD TEMP"))

// dropTemporaries drops the temporary objects of a session that ends between transactions, as its own process would, if the backend can then serve another.
func (s *Session) dropTemporaries() {
	b := s.backend
	if b == nil || s.pin != session.TemporaryObjects || s.w != nil && s.w.started || b.State != pool.Busy || b.private || b.tainted || b.settings.Has("temp_buffers") {
		return
	}
	b.sendAlone(discardTemp, expect{role: exchange.Support}) // what made them has left it to be scrubbed
	s.setPin(0)
}

// checkTemporarySchema keeps statements from a temporary schema that they could see, and that is not their session's.
func (s *Session) checkTemporarySchema(stmts []effects.Statement) step {
	if !s.backend.temp.exists || s.hasTempSchema || s.pin&session.TemporaryObjects != 0 || s.backend.temp.askedBy == s {
		return step{}
	}
	if !s.w.started && s.pin == 0 && s.backend.temp.showsTo(s) { // it has been sent behind another session
		return restartWith(needs{})
	}
	for i := range stmts {
		switch st := &stmts[i]; {
		case makesTempSchema(st):
			return step{}
		case st.Traits&effects.ShowsTemporarySchema == 0 && (st.Traits&effects.ComparesTemporarySchema == 0 || s.w.started || !s.movable()):
		case s.movable():
			return restartWith(needs{noTempSchema: true})
		default:
			return refuseWith(errTemporarySchema)
		}
	}
	return step{}
}

var errTemporarySchema = failure.Explained(failure.New(failure.CodeNotRunnable, "cannot tell that the session has no temporary schema"),
	"The session is tied to a server connection on which another session has made one.",
	"Ask in the first statement of a transaction.")
