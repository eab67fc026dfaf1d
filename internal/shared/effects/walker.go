package effects

import (
	"cmp"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// These flags are only gathered. finish takes them out.
const (
	runsCode   Flags = 1 << 31
	heldCursor Flags = 1 << 30
	lists      Flags = 1 << 29
	setsAny    Flags = 1 << 28
	fetches    Flags = 1 << 27
	immutable  Flags = 1 << 26
	inlinable  Flags = 1 << 25
	secured    Flags = 1 << 24
	unseen     Flags = 1 << 23
)

// Sets of flags that go together.
const (
	writes    = Writes | PrimaryOnly
	advances  = writes | ForceMarker
	outside   = writes | Outside
	commits   = OwnTransaction | Exposes
	opaque    = PrimaryOnly | Opaque
	notProven = writes | ReadsAnySetting | runsCode | inlinable // what a relation that the snapshot lacks may do
	// Any DDL may make or drop a temporary object, since the search path decides.
	changesSchema = Defines | Schema
	// anyWrite is code that is not understood, but that leaves the session alone.
	anyWrite = Unknown &^ (Opaque | OwnTransaction | Acquires)
)

const (
	// maxNesting bounds SQL within SQL: DO blocks, dynamic SQL, function bodies.
	maxNesting = 16
	// maxWork bounds the bytes of nested SQL that one analysis reads or puts together.
	maxWork = 32 << 20
	// maxSequences is the most names among Statement.Sequences. Beyond it, OID 0 stands for all.
	maxSequences = 64
)

// analysis is what the statements of one text share.
type analysis struct {
	catalog   *catalog
	cache     *cache // nil for code in the catalog
	key       []byte // space for one of its keys
	trees     map[string]*pg.Node
	treeBytes int
	work      int // see maxWork

	names, lacking []string // for its basis
	leads          leadNotes
	reached        reached

	withoutWrappers bool // a wrapper is itself being examined
	joinsExecuted   bool // see ExecutedCaller
	hurried         bool // it is for Quick
	gaveUp          bool // and met something slow

	// The snapshot cannot know what the text itself has created so far.
	routines map[string][]routine
	triggers []string // their functions
}

// A routine is a CREATE FUNCTION or CREATE PROCEDURE of the text.
type routine struct {
	src  *source
	stmt *pg.CreateFunctionStmt
}

func newAnalysis(c *catalog) *analysis {
	return &analysis{catalog: c}
}

// mayTakeTime comes before each step that can be slow, which is skipped if it says no.
func (a *analysis) mayTakeTime() bool {
	a.gaveUp = a.hurried
	return !a.hurried
}

// walker gathers the facts of one statement, or of the code within one.
type walker struct {
	*analysis
	facts
	src       *source
	top       *Statement // nil within a function, DO block or dynamic SQL
	nesting   int
	ctes      []string
	variables variables
	called    map[string]bool // routines of the text that this statement has reached

	dependencyNotes
	target        target
	written       *pg.RangeVar // the target of the statement that is being analysed, also within code
	inTarget      bool         // act has been given that
	switched      []Switch
	kept          *Kept
	inDDL         bool
	needsItsBlock bool           // see noteOtherTables
	textInSight   bool           // see splicesInSight
	valuesGiven   bool           // see givesValues
	nested        bool           // its own text is a SELECT within which there is another
	listsTLS      bool           // its own text reads pg_stat_ssl
	fillsTable    bool           // that DDL is CREATE TABLE AS
	conditions    []*pg.A_Expr   // see noteCondition
	inCondition   bool           // the statement is the SELECT of one
	sureSets      int            // those of Sets that the statement cannot skip
	shownPIDs     int            // calls of pg_backend_pid() that are not just compared
	comparedCall  comparedCall   // see noteComparedCall
	comparedWith  []*pg.Node     // the columns of the statement's calls that are only compared
	ownCurrvals   []uint32       // see Statement.Currvals
	inCatalog     bool           // the code is a stored function's
	usesDefault   bool           // a DEFAULT was seen in place of a value
	query         *pg.SelectStmt // the innermost SELECT

	columns        []string // the qualified ones
	hasScalarAlias bool     // FROM has a function
	inSQLFunction  bool     // its parameters are scalars too
}

// run analyses one statement. It returns false if that may be a syntax error.
func (w *walker) run(src *source) bool {
	outer := w.src
	w.src = src
	defer func() { w.src = outer }()
	if src.now {
		w.Flags |= TransactionTime
	}
	if src.tooLarge && !src.broken {
		return w.mayTakeTime() && w.loosely(src.Scanner)
	}
	tree := w.parse(src)
	if tree != nil {
		if w.written = targetOf(tree); w.top != nil {
			w.target.name = src.resolve(w.written.GetRelname())
			w.countSureSets(tree)
		}
		if targets := tree.GetSelectStmt().GetTargetList(); w.inCondition && len(targets) == 1 {
			w.noteCondition(targets[0].GetResTarget().GetVal())
		}
		if w.statement(tree); w.top != nil {
			w.listTables(tree)
			w.noteReturning(tree)
			w.valuesGiven = w.givesValues(tree)
		}
		w.noteDependency(tree)
		w.settleColumns()
	}
	return tree != nil
}

// within analyses code that the statement runs, in a scope of its own.
func (w *walker) within(size int, analyse func(inner *walker)) {
	if w.work += size; !w.mayTakeTime() || w.nesting >= maxNesting || w.work > maxWork {
		w.Flags |= Unknown
		return
	}
	if w.called == nil {
		w.called = map[string]bool{}
	}
	inner := walker{analysis: w.analysis, facts: w.facts, src: w.src, nesting: w.nesting + 1, called: w.called, inDDL: w.inDDL, inCatalog: w.inCatalog}
	analyse(&inner)
	const onlyAtTop = NeedsBlock | CopyIn
	inner.Flags = inner.Flags&^onlyAtTop | w.Flags&onlyAtTop
	w.facts = inner.facts
}

// scan returns a scanner for SQL that was found within the current statement.
func (w *walker) scan(text string) sqltext.Scanner {
	s := sqltext.Scanner{Text: []byte(text), Dialect: w.src.Dialect}
	w.catalog.sight.read(s)
	w.leads.read(s)
	return s
}

// sql analyses the statements of text, and tells whether they all parsed.
func (w *walker) sql(text string) bool {
	s := w.scan(text)
	for span, ok := s.Statement(); ok; span, ok = s.Statement() {
		if !w.run(newSource(s.Over(span), w.catalog, nil)) {
			return false
		}
	}
	return true
}

func (w *walker) sqlBody(text string, params variables) {
	w.within(len(text), func(inner *walker) {
		inner.variables, inner.inSQLFunction = params, true
		inner.noteBody(text)
		if !inner.sql(text) {
			inner.Flags |= Unknown
		}
	})
}

func (w *walker) use(id nodeID) {
	if id != 0 {
		w.Uses = append(w.Uses, id)
	}
}

func (w *walker) useAll(objects []object) {
	for _, o := range objects {
		w.use(o.Node)
	}
}

// comparable tells whether the statement and the snapshot spell names alike.
func (w *walker) comparable() bool { return w.catalog.UTF8 && w.src.Charset == sqltext.UTF8 }

// qualified returns the last two parts of a dotted name.
func (w *walker) qualified(parts []*pg.Node) (schema, name string) {
	for _, part := range parts {
		schema, name = name, w.src.resolve(part.GetString_().GetSval())
	}
	return schema, name
}

// relations returns the relations that a name may stand for, and whether it can
// stand for no other.
func (w *walker) relations(schema, name string) (found []*relation, complete bool) {
	if strings.HasPrefix(schema, "pg_temp") {
		return nil, false
	}
	w.catalog.sight.qualify(schema)
	w.leads.name(schema, "")
	unsure := strings.Contains(name, sqltext.Hole)
	for _, r := range w.find(name).relations {
		if r.Schema == "pg_catalog" && unsure {
			continue
		}
		if schema == "" || r.Schema == "" || r.Schema == schema || !IsASCII(schema) {
			found = append(found, r)
		}
	}
	return found, len(found) > 0 && !unsure || schema == "information_schema"
}

// act notes these uses of a relation, and returns what the name may stand for.
func (w *walker) act(schema, name string, actions ...action) []*relation {
	found, complete := w.relations(schema, name)
	if !complete && w.target.name != "" && name == w.target.name {
		w.lack(schema, name)
		w.target.lacked = true
	} else if !complete {
		w.lack(schema, name)
		w.Flags |= notProven | unseen
		if slices.Contains(actions, actInsert) || slices.Contains(actions, actDefaults) {
			w.advanceUnknown()
		}
	}
	if start, _, computed := strings.Cut(name, sqltext.Hole); computed && !w.inTarget && (strings.HasPrefix("pg_", start) || strings.HasPrefix(start, "pg_")) && slices.Contains(actions, actRead) {
		w.use(readsStatistics) // it may be any of the server's own views
	}
	for _, r := range found {
		for _, a := range actions {
			if w.use(r.Actions[a]); w.inTarget && strings.Contains(name, sqltext.Hole) {
				w.Guessed = append(w.Guessed, r.Actions[a])
			}
		}
	}
	return found
}

func (w *walker) actOn(r *pg.RangeVar, actions ...action) []*relation {
	if r == nil {
		return nil
	}
	w.inTarget = r == w.written
	defer func() { w.inTarget = false }()
	return w.act(w.src.resolve(r.Schemaname), w.src.resolve(r.Relname), actions...)
}

func (w *walker) advanceUnknown() {
	w.Flags |= advances
	w.Sequences = append(w.Sequences, 0)
}

// finish follows the graph from what the statement names, and sums up.
func (w *walker) finish() Statement {
	s, own := *w.top, leaning{w.Flags & (leans | wavers), slices.Clip(w.Reads)}
	w.reached = reached{}
	stores := w.Traits&AttachesCode != 0 || w.Validates
	ownTypes, setsRole := slices.Clip(w.DeclaredIn), namesRole(w.Sets)
	if s.ParseDraws, s.DefersNotices = w.gather(); w.Flags&Defines == Defines {
		w.usesUnnamed()
	}
	if w.reached.view {
		w.Traits |= ReadsView
	}
	s.TypeSchemas, s.TypeRights = w.typeSchemas(ownTypes, setsRole)
	if w.reached.statistics && w.keepsAnything() && w.storesStatistics() {
		w.Flags, own.flags = w.Flags|byChance, own.flags|byChance
	}
	w.settleClocks(&s)
	w.settleConnection(&s, stores)
	w.settleQueryText(&s)
	w.settleTarget(&s)
	w.settleDependency(&s, own)
	s.Flags, s.Isolation, s.Sets, s.Gets, s.Sequences, s.Changes = w.Flags, w.Isolation, w.Sets, w.Gets, w.Sequences, changesOf(w.Changes)
	if s.Flags&anyWrite == anyWrite {
		s.Flags, s.Sequences = s.Flags|runsCode|inlinable, append(s.Sequences, 0)
	}
	s.RunsCode, s.Lists, s.SetsAny = s.Flags&runsCode != 0, s.Flags&lists != 0, s.Flags&setsAny != 0
	if !s.RunsCode {
		w.Traits &^= PlansByZone // a statement's own plan serves one zone anyway
	}
	s.SetsSure = len(s.Sets) > 0 && (s.IsSet || w.sureSets == len(s.Sets) && !s.SetsAny)
	if s.Flags&heldCursor != 0 && (s.RunsCode || len(s.Sets) > 0) {
		s.Flags |= Exposes // its query runs within the commit, and can turn synchronous_commit off
	}
	s.Fetches, s.Unseen, s.Switched = s.Flags&fetches != 0, s.Flags&unseen != 0, w.switched
	s.Secured, s.Kept = s.Flags&secured != 0, w.kept
	s.Flags &^= runsCode | heldCursor | lists | setsAny | fetches | immutable | inlinable | secured | unseen
	w.settleNeeds(&s)
	s.SplicesGiven = s.Splices && w.textInSight
	s.Sets, s.Gets, s.Makes = distinct(s.Sets), distinct(s.Gets), sortedOnce(w.Makes)
	s.GetsOwn, s.Traits, s.Currvals = sortedOnce(w.GetsOwn), w.Traits, w.ownCurrvals
	s.Declares, s.Retypes, s.Validates = sortedOnce(w.Declares), sortedOnce(w.Retypes), w.Validates
	slices.SortFunc(s.Sequences, cmp.Compare)
	s.Sequences = slices.Clone(slices.Compact(s.Sequences))
	if names, shared := w.catalog.namesakes(s.Sequences); names > maxSequences {
		s.Sequences = []uint32{0}
	} else {
		s.Namesakes = shared
	}
	w.settleTables(&s)
	return s
}

// namesakes counts the names of the relations, and reports whether some have the same, as in the schemas of tenants.
func (c *catalog) namesakes(oids []uint32) (names int, shared bool) {
	seen := map[string]bool{}
	for _, oid := range oids {
		if u := c.unit(nodeOf(ofRelation, oid, 0)); u == nil {
			names++
		} else {
			shared, seen[u.Name] = shared || seen[u.Name], true
		}
	}
	return names + len(seen), shared
}

// distinct drops repeats, and keeps the order.
func distinct(settings []Setting) []Setting {
	if len(settings) < 2 {
		return settings
	}
	var kept []Setting
	seen := map[Setting]bool{}
	for _, s := range settings {
		if !seen[s] {
			kept, seen[s] = append(kept, s), true
		}
	}
	return kept
}
