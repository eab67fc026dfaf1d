package reuse

import (
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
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
	functions int   // that it has made
	tablesBy  *User // which has made temporary relations since any other session had the backend

	askedBy *User // whose open transaction may have made one
	found   bool  // by the latest epilogue
}

// IsApart reports whether the backend serves only sessions that have a temporary schema.
func (b *Backend) IsApart() bool { return b.temp.exists && !b.temp.shared }

// changeHands follows a scrub.
func (t *tempSchema) changeHands() { t.tablesBy = nil }

// setApart is for a backend that may have a temporary relation of the session's.
func (t *tempSchema) setApart(u *User) { t.exists, t.shared, t.tablesBy = true, false, u }

// showsTo reports whether the backend has a temporary schema that the session must not meet.
func (t *tempSchema) showsTo(r *Request) bool {
	return t.exists && !r.User.hasTempSchema && (r.Needs.NoTempSchema || !t.shared && !BeginsTempSchema(r.First))
}

// outdatesPlans reports whether statements may make a temporary relation that hides another. The server parses
// all statements again for a connection's first, and never for a later one.
func (t *tempSchema) outdatesPlans(r *Request, stmts []effects.Statement) bool {
	return t.exists && t.tablesBy != r.User && slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.Flags&(effects.Defines|effects.Unparsed) == effects.Defines
	})
}

// GotHoldings takes the first column of probe.Holdings, and leaves it in the row.
func (b *Backend) GotHoldings(row wire.Reader) { b.temp.found = row.Value() != nil }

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

// BeginsTempSchema reports whether a transaction that begins so makes one before it evaluates anything.
func BeginsTempSchema(first *effects.Query) bool {
	if first == nil {
		return false
	}
	for i := range first.Statements {
		if st := &first.Statements[i]; !effects.OpensBlock(st) && !effects.IsBare(st) {
			return makesTempSchema(st)
		}
	}
	return false
}

// LikesTempSchema reports whether the session had better leave the other backends to those who need them.
// One whose transactions say so at once leaves those that have a temporary schema to such transactions.
func (r *Request) LikesTempSchema() bool {
	return r.User.hasTempSchema && !r.User.saysTempFirst || BeginsTempSchema(r.First)
}

// noteTemporary follows a statement that is being sent.
func (b *Backend) noteTemporary(r *Request, st *effects.Statement, madeAnything bool) {
	t := &b.temp
	if st.Traits&effects.MakesTemporaryFunction != 0 {
		const most = 1000 // PL/pgSQL never frees one that it has compiled
		if !t.exists {
			t.exists, t.shared = true, !r.Class.apart.allows(r.Now)
		}
		t.functions++
		if t.functions > most {
			b.Taint()
		}
	}
	if mayMakeTemporary(st) {
		t.setApart(r.User)
	}
	if makesTempSchema(st) || mayMakeTemporary(st) {
		t.askedBy, r.User.saysTempFirst = r.User, BeginsTempSchema(r.First)
	}
	// No catalog shows what temporary objects lead to, and a function keeps the types that it has found among them.
	if mayMakeTemporary(st) || madeAnything && t.tablesBy == r.User || r.Pin&session.TemporaryObjects != 0 {
		if st.Traits&(effects.AttachesCode|effects.DeclaresUnknown) != 0 || len(st.Declares) > 0 || st.Splices || st.Flags&effects.Outside != 0 ||
			mayMakeTemporary(st) && st.Flags&effects.Schema != 0 { // such as a type
			b.MakePrivate()
		}
	}
}

// SettleTempSchema follows a transaction on the primary, whose epilogue may have read its holdings. One that is rolled back takes a new temporary schema with it.
func (b *Backend) SettleTempSchema(r *Request, read, failed bool) {
	t := &b.temp
	switch {
	case r.pathMakesTempSchema(), r.Pin&session.TemporaryObjects != 0 && t.tablesBy != r.User, read && t.found && !t.exists:
		t.setApart(r.User)
		r.User.hasTempSchema = true
		b.MakePrivate() // no statement has shown what it made
	case read && !t.found:
		*t = tempSchema{functions: t.functions}
	case t.askedBy == r.User && !failed, r.Pin&session.TemporaryObjects != 0:
		r.User.hasTempSchema = true
	case !r.User.hasTempSchema:
		t.changeHands()
	}
	t.askedBy = nil
}

// pathMakesTempSchema reports whether the search path creates there, so that even current_schema() makes one.
func (r *Request) pathMakesTempSchema() bool {
	ahead, _, has := strings.Cut(r.Standing("search_path"), "pg_temp")
	return has && strings.Trim(strings.ReplaceAll(r.Analyzer.KnownSchemas(strings.TrimRight(ahead, `", `)), "$user", ""), ",") == ""
}

// CheckTemporarySchema keeps statements from a temporary schema that they could see, and that is not their session's.
func (b *Backend) CheckTemporarySchema(r *Request, stmts []effects.Statement) flow.Step {
	if !b.temp.exists || r.User.hasTempSchema || r.Pin&session.TemporaryObjects != 0 || b.temp.askedBy == r.User {
		return flow.Step{}
	}
	if !r.Started && r.Pin == 0 && b.temp.showsTo(r) { // it has been sent behind another session
		return flow.RestartWith(flow.Needs{})
	}
	for i := range stmts {
		switch st := &stmts[i]; {
		case makesTempSchema(st):
			return flow.Step{}
		case st.Traits&effects.ShowsTemporarySchema == 0 && (st.Traits&effects.ComparesTemporarySchema == 0 || r.Started || !r.Source.Movable()):
		case r.Source.Movable():
			return flow.RestartWith(flow.Needs{NoTempSchema: true})
		default:
			return flow.RefuseWith(errTemporarySchema)
		}
	}
	return flow.Step{}
}

var errTemporarySchema = failure.Explained(failure.New(failure.CodeNotRunnable, "cannot tell that the session has no temporary schema"),
	"The session is tied to a server connection on which another session has made one.",
	"Ask in the first statement of a transaction.")
