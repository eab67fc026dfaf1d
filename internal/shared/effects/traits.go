package effects

import (
	"bytes"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Traits is a set of things that a statement does, or that its code may leave on its backend, beyond what Flags and Sets say.
type Traits uint32

const (
	// SetsUnnamed means that it may run a C trigger, operator or cast of an unknown library, which can change any setting for the session.
	SetsUnnamed Traits = 1 << iota
	// Unread means that not all of that code has been analysed, so that it may leave anything.
	Unread
	// PlansByZone means that a plan of the code may hold the time zone, or the style of dates or intervals.
	PlansByZone
	// PlansByRole means that one may hold a right that is checked only when it is made.
	PlansByRole
	// PlansByMoment means that one may hold a value of that moment: the constant 'now', the type of a record's field, or the result of a function that is falsely labelled IMMUTABLE.
	PlansByMoment
	// PlansSwitched means that one function may have another planned under its own settings or role.
	PlansSwitched
	// MakesTemporaryFunction and DropsTemporaryFunction are DDL that gives no name another meaning, since
	// a call must say pg_temp. Statement.Name is the function's.
	MakesTemporaryFunction
	DropsTemporaryFunction
	// ReadsView means that it may use a user's view.
	ReadsView
	// ReturnsNoRows means INSERT, UPDATE or DELETE without RETURNING.
	ReturnsNoRows

	// These are only gathered.
	callsVolatile  // a library's function, or any of PostgreSQL's that is not in pureBuiltins
	hasSetClause   // for a setting that a plan may hold
	callsTemporary // function that the same text has made, and whose plans go with it

	// FoldsSetting means that a plan of the code may hold a constant that was read or computed under the server's settings.
	// It comes last, since agents send these by number.
	FoldsSetting
)

// These are of DDL. They follow those of temporary.go.
const (
	// AttachesCode means that it may make an object through which a later statement runs code, as a trigger or a view does.
	AttachesCode Traits = ShowsTemporarySchema << (1 + iota)
	// MakesSystemName means that it may give a relation the name of a view that Rewrite replaces.
	MakesSystemName
)

// RunsStableC means that it may run a C function of an unknown library that is stable, or is immutable and has the means to change a setting.
const RunsStableC = MakesSystemName << 1

const (
	// AsksSchema means that it may call current_schema() or current_schemas(), which make a temporary schema if the search path would create there.
	AsksSchema = RunsStableC << (1 + iota)
	// HasTemporaryPath means that a function's SET clause may give it such a path.
	HasTemporaryPath
	// DefersQueryText means that it may leave a trigger for the commit that calls current_query().
	DefersQueryText
)

// These are of code that runs at the commit, after the transaction has last been asked what it leaves.
const (
	// DefersText means that it may leave a trigger for then that splices free text.
	DefersText Traits = 1 << (31 - iota)
	// AttachesDeferred means that it may make a deferrable trigger.
	AttachesDeferred
)

// computesArgument is only gathered. It means that a user's function may be given a number that no numeral spells.
const computesArgument = AttachesDeferred >> 1

const (
	// PlansQuery means that the code may have more than bare expressions, so that the planner's settings can choose among plans.
	PlansQuery = ComparesTemporarySchema >> (1 + iota)
	// HasSteadyRecord means that it has a record whose fields only a temporary table can give other types. See records.go.
	HasSteadyRecord
)

// isView also holds for a foreign table.
func (u *unit) isView() bool {
	return u.ID.kind() == ofRelation && u.ID.key() >= firstUserOID && u.Storage == 0 && !u.Sequence && !u.Unlogged
}

// noteReturning takes a statement of the client's own text.
func (w *walker) noteReturning(tree *pg.Node) {
	insert, update, del := tree.GetInsertStmt(), tree.GetUpdateStmt(), tree.GetDeleteStmt()
	if (insert != nil || update != nil || del != nil) && len(insert.GetReturningList())+len(update.GetReturningList())+len(del.GetReturningList()) == 0 {
		w.Traits |= ReturnsNoRows
	}
}

// noteBody takes the text of a function or a DO block. The plans of the latter do not outlast it.
func (w *walker) noteBody(text string) {
	if s := w.scan(text); w.inCatalog {
		w.Traits |= w.catalog.bodyTraits(s)
	}
}

// bodyTraits returns what the text of a function adds to its plans.
func (c *catalog) bodyTraits(s sqltext.Scanner) (traits Traits) {
	var previous sqltext.Token
	whole := s
	for t := s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		if t.Kind == sqltext.String && strings.ContainsAny(s.Value(t), "."+sqltext.Hole) {
			traits |= PlansByRole // it may be a regclass or the like that names a schema
		}
		if t.Kind == sqltext.String && readBySetting.MatchString(ofPattern.ReplaceAllString(s.Value(t), " ")) {
			traits |= FoldsSetting
		}
		if s.Is(t, queryWords...) && (!s.Is(t, "from") || !s.Is(previous, "distinct")) {
			traits |= PlansQuery
		}
		switch {
		case s.Is(t, "record") && (traits&HasSteadyRecord != 0 || traits&PlansByMoment == 0 && hasOnlySteadyRecords(whole)):
			traits |= HasSteadyRecord
		case s.Is(t, "record", "cursor"): // a loop over a cursor declares its own record
			traits |= PlansByMoment
		case s.Is(t, ".") && previous.IsName():
			if c.closedSchemas(s.Name(previous)) != nil {
				traits |= PlansByRole
			}
		case t.Kind != sqltext.String, s.Is(previous, "raise", "exception", "warning", "notice", "info", "log", "debug"):
		case s.MayMeanNow(t):
			traits |= PlansByMoment
		case bytes.ContainsAny(s.Bytes(t), "0123456789"):
			traits |= PlansByZone
		}
	}
	return traits
}

// queryWords has one of each query in PL/pgSQL. Even an assignment may have a FROM.
var queryWords = strings.Fields("select perform insert update delete merge table values execute call open from")

// pureBuiltins are common functions whose results depend only on their arguments and on settings that a plan is known to hold.
var pureBuiltins = strings.Fields(`abs array_length array_to_string btrim cardinality ceil char_length concat concat_ws date_part date_trunc
	decode encode extract floor initcap left length lower lpad ltrim md5 mod position power regexp_replace repeat replace reverse right round
	rpad rtrim sha256 split_part sqrt string_to_array strpos substr substring translate trunc upper`)

// planMayHoldClause is false for the SET clauses that no plan holds, or that count as a Switch.
func planMayHoldClause(name string) bool {
	return !strings.Contains(name, ".") && !strings.HasSuffix(name, "_timeout") &&
		!slices.Contains([]string{"", "search_path", "role", "session_authorization", "client_min_messages", "application_name", "row_security", "synchronous_commit"}, name)
}

// interpreted reports whether a node stands for the call of a function in SQL or PL/pgSQL.
func (n *node) interpreted() bool {
	return n.ID.kind() == ofFunction && n.ID.slot() == functionRest && n.Flags&runsCode != 0
}

// embedsRight reports whether a plan that has folded or inlined a function may be good only for the role that had it made.
func (n *node) embedsRight() bool {
	return n.Flags&immutable != 0 || n.Flags&inlinable != 0 && !n.OpenToAll
}

// settleTraits sums them up. reached is the nodes that the statement sets off and that run code, and own is the flags of its text.
func (w *walker) settleTraits(reached []*node, own Flags) {
	var immutables, underClause, underRole []nodeID
	for _, n := range reached {
		if !n.interpreted() {
			w.Traits |= Unread
			continue
		}
		if n.Flags&immutable != 0 {
			immutables = append(immutables, n.ID.unit())
		}
		if n.Flags&inlinable != 0 { // it is in SQL
			w.Traits |= PlansQuery
		}
		if n.embedsRight() {
			w.Traits |= PlansByRole
		}
		switch call := w.catalog.unit(n.ID).node(n.ID.unit()); {
		case call == nil:
		case n.Traits&hasSetClause != 0:
			underClause = append(underClause, w.setOffBy(call)...)
		case slices.Contains(call.Switches, Switch{Name: "role"}):
			underRole = append(underRole, w.setOffBy(call)...)
		}
	}
	if own&runsCode != 0 && !w.top.MayCommit || w.Flags&(splices.hidden()|Opaque) != 0 || w.Flags&unseen != 0 && w.Flags&Holds != 0 ||
		w.Flags&anyWrite == anyWrite || reached != nil && !w.catalog.TellsTraits {
		w.Traits |= Unread
	}
	w.follow(immutables, func(n *node, f *facts) {
		const pure = runsCode | immutable | inlinable | SeesTimeout | leans | wavers
		if w.Traits |= PlansByZone; n.ID.kind() == ofRelation || slices.ContainsFunc(f.Uses, func(id nodeID) bool { return id.kind() == ofRelation }) ||
			f.Flags&^(pure|(compiles|undoes|traps).hidden()) != 0 || len(f.Gets)+len(f.GetsOwn) > 0 || f.Traits&callsVolatile != 0 {
			w.Traits |= PlansByMoment
		}
	})
	w.follow(underClause, func(n *node, _ *facts) {
		if n.interpreted() {
			w.Traits |= PlansSwitched
		}
	})
	functions, embedded := 0, false
	w.follow(underRole, func(n *node, f *facts) {
		if n.interpreted() {
			functions, embedded = functions+1, embedded || n.embedsRight()
		}
		if f.Traits&PlansByRole != 0 || functions > 1 && embedded {
			w.Traits |= PlansSwitched
		}
	})
	if w.Traits&callsTemporary != 0 {
		w.Flags |= runsCode | inlinable
	}
	if w.Traits&HasSteadyRecord != 0 && len(w.Sets)+len(w.Makes) > 0 {
		w.Traits |= PlansByMoment // the path may change between a record's query and the use of its fields
	}
	w.Traits &^= callsVolatile | hasSetClause | callsTemporary
}
