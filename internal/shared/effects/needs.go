package effects

import (
	"bytes"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/sqltext"
)

// Needs is a set of things that a backend would answer for itself, and that only the proxy knows of a session.
// A statement's own uses of them are replaced by Rewrite, and it is lent what the replacements read.
type Needs uint32

const (
	// OwnPID is pg_backend_pid().
	OwnPID Needs = 1 << iota
	// PIDSetting is probe.PIDSetting, which stored code can read as well.
	PIDSetting
	// Owners is which session has which backend: pg_locks, pg_blocking_pids and the like.
	Owners
	// Activity goes with Owners for pg_stat_activity, which also lists the sessions that have none.
	Activity
	// Signals is pg_cancel_backend and pg_terminate_backend.
	Signals
	// Notifies is NOTIFY and pg_notify, which name their sender. Nothing is replaced for it.
	Notifies
	// ObjectUse is the counters of reads of tables, indexes and functions, in which the standbys have a part.
	ObjectUse
	// DatabaseUse is the same for pg_stat_database.
	DatabaseUse
	// ResetsUse is pg_stat_reset and the functions like it.
	ResetsUse
	// ServerUse is counters of reads that cannot be added up, as those of pg_stat_statements. It is only ever hidden.
	ServerUse
	// Counters is the other columns of those views, and Flushes is pg_stat_force_next_flush. Nothing is replaced for them.
	Counters
	Flushes
	// ClearsCounters is pg_stat_clear_snapshot. Like Flushes it counts as hidden.
	ClearsCounters
	// Statements is pg_prepared_statements or, if hidden, any use of a prepared statement's name.
	Statements
	// Channels is pg_listening_channels or, if hidden, also UNLISTEN.
	Channels
	// Sources is the columns of pg_settings that say where a value is from.
	Sources
	// ResetsAllInCode is only ever hidden.
	ResetsAllInCode
	// Subscribes is CREATE or ALTER SUBSCRIPTION, whose synchronous_commit is raised.
	Subscribes
	// AltersSystem is ALTER SYSTEM, which the agents must pass on. Nothing is replaced for it.
	AltersSystem
	// SpoilsSettings is one with a name that the server writes to its file, and then cannot parse.
	SpoilsSettings
	// OwnDirectory is CREATE TABLESPACE, whose location every server will write to.
	OwnDirectory

	// A stored tree needs ObjectUse if it has both of these. See selectsScans.
	tableCounters
	scanColumns
	// It needs Sources only if it also has this.
	sourceColumns
	// traps is a handler for the error that currval gives.
	traps
	// compiles stands for Statement.Compiles.
	compiles
	// splices stands for Statement.Splices.
	splices
	// undoes stands for Statement.Undoes.
	undoes

	// Address is inet_client_addr() and inet_client_port(). Stored code gets the proxy's, as behind any pooler, so it is never hidden.
	Address
)

// ComputedNames is current_setting(name, true) with a name that is computed or bound. It is never hidden, and so needs no room among the flags.
const ComputedNames Needs = 1 << 31

// hidden returns the flags that stand for these needs until finish takes them out.
func (n Needs) hidden() Flags { return Flags(n) << 32 }

// hiddenInView gives the flags of a system view that stored code reads.
func hiddenInView(name string) Flags {
	if needs := standInViews[name].needs; needs != ObjectUse || columnsThatMatter[name] == "" {
		return needs.hidden() | listing(name)
	}
	return (Counters | tableCounters).hidden()
}

func listing(view string) Flags {
	switch view {
	case "pg_settings":
		return lists
	case "pg_cursors":
		return fetches
	}
	return 0
}

// hiddenInCall does the same for one of PostgreSQL's functions.
func hiddenInCall(name string) Flags {
	if name == "pg_cursor" || strings.HasPrefix(name, "cursor_to_xml") {
		return fetches
	}
	return (standInCalls[name].needs&^ComputedNames | otherCalls[name]).hidden()
}

// otherCalls have needs, and no stand-in.
var otherCalls = byName(map[Needs]string{
	Notifies: `pg_notify`,
	Owners:   `pg_stat_get_activity pg_lock_status pg_stat_get_progress_info pg_get_aios pg_isolation_test_session_is_blocked`,
})

// need notes a use that the proxy can meet if it is the statement's own.
func (w *walker) need(n Needs) {
	if w.ownText() {
		w.top.Needs |= n
	} else {
		w.Flags |= n.hidden()
	}
}

// ownText tells whether Rewrite reaches what is being analysed. It reads no U&"name".
func (w *walker) ownText() bool {
	return w.top != nil && (!w.inDDL || w.fillsTable) && !bytes.Contains(w.src.canonical, []byte(`&"`))
}

// standInView takes the read of a system view that Rewrite replaces.
func (w *walker) standInView(r *pg.RangeVar) bool {
	_, has := standInViews[r.Relname]
	if has = has && (r.Schemaname == "" || r.Schemaname == "pg_catalog") && r.Catalogname == ""; has {
		w.Flags |= PrimaryOnly | TransactionTime
		w.Flags |= listing(r.Relname)
		if w.need(w.viewNeeds(r)); r.Relname == tlsView {
			w.noteTLSView()
		}
		for _, namesake := range w.find(r.Relname).relations {
			if namesake.Schema != "pg_catalog" && r.Schemaname == "" {
				w.use(namesake.Actions[actRead])
			}
		}
	}
	return has
}

// Shadowed returns the views whose names lead to a user's relation under this search path.
func (a *Analyzer) Shadowed(path string) (views []string) {
	if !strings.Contains(strings.ToLower(path), "pg_catalog") {
		return nil // it comes first
	}
	schemas := strings.Split(a.KnownSchemas(path), ",")
	ahead := schemas[:max(0, slices.Index(schemas, "pg_catalog"))]
	for name := range standInViews {
		if slices.ContainsFunc(a.catalog.named(name).relations, func(r *relation) bool { return slices.Contains(ahead, r.Schema) }) {
			views = append(views, name)
		}
	}
	return views
}

// MayBeShadowed returns a view that a text names without its schema, and whose name a user's relation has too.
func (a *Analyzer) MayBeShadowed(text []byte, lexing Lexing) string {
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	var previous sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		if !t.IsName() || s.Is(previous, ".") {
			continue
		}
		name := s.Name(t)
		if _, is := standInViews[name]; is && slices.ContainsFunc(a.catalog.named(name).relations, func(r *relation) bool { return r.Schema != "pg_catalog" && r.Schema != "" }) {
			return name
		}
	}
	return ""
}

// namesRelation takes the name that DDL gives to one.
func (w *walker) namesRelation(name string) {
	if _, is := standInViews[w.src.resolve(name)]; is {
		w.Traits |= MakesSystemName
	}
}

// ownCall is function for a call that is written out.
func (w *walker) ownCall(n *pg.FuncCall, schema, name string, args arguments) {
	before, gets := w.Flags, len(w.Gets)
	if w.function(schema, name, args); name == "current_setting" {
		w.noteHideable(n, schema, w.Gets[gets:])
		return
	}
	call, replaced := standInCalls[name]
	if name == "pg_notify" {
		call.needs = Notifies
	} else if !replaced || !call.takes(len(n.Args)) || slices.ContainsFunc(n.Args, func(arg *pg.Node) bool { return arg.GetNamedArgExpr() != nil }) {
		return
	}
	if hidden := call.needs.hidden(); w.Flags&hidden != 0 && (schema == "" || schema == "pg_catalog") {
		w.Flags = w.Flags&^hidden | before&hidden
		if w.need(call.needs); call.needs == OwnPID {
			w.shownPIDs++
		}
	}
}

// comparison notes the calls of pg_backend_pid() whose values go no further.
func (w *walker) comparison(n *pg.A_Expr) {
	if _, operator := w.qualified(n.Name); operator != "=" && operator != "<>" {
		return
	}
	w.noteComparedCall(n)
	for _, side := range []*pg.Node{n.Lexpr, n.Rexpr} {
		if _, name := w.qualified(side.GetFuncCall().GetFuncname()); name == "pg_backend_pid" {
			w.shownPIDs--
		}
	}
}

// settleNeeds moves the hidden needs from the statement's flags to their field.
func (w *walker) settleNeeds(s *Statement) {
	s.Hidden, s.Flags = Needs(s.Flags>>32), Flags(uint32(s.Flags))
	if s.Hidden&tableCounters != 0 && s.Hidden&scanColumns != 0 {
		s.Hidden |= ObjectUse
	}
	if s.Hidden&traps != 0 {
		s.Trapped = slices.Compact(slices.Sorted(slices.Values(w.Currvals)))
	}
	if s.Hidden&sourceColumns == 0 {
		s.Hidden &^= Sources
	}
	s.Compiles, s.Splices, s.Undoes = s.Hidden&compiles != 0, s.Hidden&splices != 0, s.Hidden&undoes != 0
	s.Hidden &^= tableCounters | scanColumns | sourceColumns | traps | compiles | splices | undoes | Address
	if slices.ContainsFunc(s.Gets, func(get Setting) bool { return get.Name == probe.PIDSetting }) {
		s.Needs |= PIDSetting
	}
	if slices.ContainsFunc(s.Gets, isHideable) {
		s.Needs |= ComputedNames
	}
	if s.Hidden&Owners == 0 {
		return
	}
	// Stored code lists backends, so the rest of the statement must speak of backends too.
	if s.Hidden &^= OwnPID; s.Needs&OwnPID != 0 && w.shownPIDs > 0 {
		s.Hidden |= OwnPID
	}
	s.Needs &^= OwnPID | Owners | Activity
}

// Builtin tells whether the engine has no pg_catalog. It reads what it is lent by itself, and needs only OwnPID replaced.
func (a *Analyzer) Builtin() bool { return a.catalog.Builtins == "" }
