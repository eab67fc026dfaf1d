package assess

import (
	"cmp"
	"context"
	"slices"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/tools/assess/serverlog"
)

// Past these, what is new counts as unknown, or is listed as "(others)".
const mostSessions, mostDatabases, mostFaults = 50_000, 64, 2_000

// The reasons for which a transaction is unknown.
const (
	noCatalog     = "no_catalog"
	notParsed     = "not_parsed"
	missingObject = "missing_object"
	partlyLogged  = "partly_logged"
	drawnByCode   = "drawn_by_code"
	tooLong       = "too_long"
)

// traffic cuts a log's statements into transactions, and counts those.
type traffic struct {
	server    *server
	databases map[string]*database
	sessions  map[string]*session // those that have a transaction open, or a level of their own
	faults    map[Fault]int       // whose Transactions is zero
	spans     []sqltext.Span
}

type database struct {
	Counts
	name    string
	catalog *effects.Analyzer // nil if it cannot be read
}

type session struct {
	db        *database
	isolation effects.Isolation // its own default
	open      *transaction
}

func (tr *traffic) database(ctx context.Context, name string) *database {
	if len(tr.databases) >= mostDatabases && tr.databases[name] == nil {
		name = others
	}
	if tr.databases[name] == nil {
		tr.databases[name] = &database{name: name}
		if name != others {
			tr.databases[name].catalog = tr.server.catalog(ctx, name)
		}
	}
	return tr.databases[name]
}

// follow takes the next line.
func (tr *traffic) follow(ctx context.Context, line *serverlog.Statement) {
	s := tr.sessions[line.Session]
	if line.Failed {
		if s != nil && s.open != nil && (!s.open.block || endsBlock(s.db.catalog, line.Text)) {
			tr.end(s)
		}
	} else if db := tr.database(ctx, cmp.Or(line.Database, tr.server.database)); s == nil {
		s = &session{db: db}
		tr.run(s, line)
	} else {
		if s.db != db { // another session has the PID
			tr.abandon(s)
			*s = session{db: db}
		}
		tr.run(s, line)
	}
	switch {
	case s == nil:
	case s.open == nil && s.isolation == effects.DefaultIsolation:
		delete(tr.sessions, line.Session)
	case len(tr.sessions) >= mostSessions && tr.sessions[line.Session] == nil:
		tr.finish() // most have long disconnected
		fallthrough
	default:
		tr.sessions[line.Session] = s
	}
}

func endsBlock(catalog *effects.Analyzer, text []byte) bool {
	return slices.ContainsFunc(cmp.Or(catalog, noObjects).Analyze(text, utf8).Statements, func(st effects.Statement) bool { return ends(&st) })
}

func ends(st *effects.Statement) bool {
	return st.Kind == effects.Commit || st.Kind == effects.Rollback || st.Kind == effects.PrepareTransaction
}

var (
	utf8 = effects.Lexing{Encoding: "UTF8"}
	// noObjects still tells where transactions begin and end.
	noObjects, _ = effects.NewAnalyzer(effects.BuildCatalog(nil, nil, nil))
)

func (tr *traffic) run(s *session, line *serverlog.Statement) {
	if t := s.open; t != nil && (t.id != "" && line.Transaction != "" && t.id != line.Transaction || !t.block && line.Transaction == "") {
		tr.abandon(s)
	}
	catalog := cmp.Or(s.db.catalog, noObjects)
	q := catalog.Analyze(line.Text, utf8)
	if s.open == nil && len(q.Statements) == 1 && line.Transaction == "" && onHeldCursor(&q.Statements[0], line.Text) {
		return // the proxy answers it, with no transaction
	}
	if tr.spans = tr.spans[:0]; len(q.Statements) > 1 {
		tr.spans = sqltext.Split(line.Text, utf8, tr.spans)
	}
	for i := range q.Statements {
		st, own := &statement{Statement: &q.Statements[i], text: line.Text, catalog: catalog, lexing: utf8}, q
		if i < len(tr.spans) {
			if st.text = line.Text[tr.spans[i].Start:tr.spans[i].End]; len(q.Lacks()) > 0 {
				own = catalog.Analyze(st.text, utf8)
			}
		}
		if s.open != nil && s.open.block && effects.OpensBlock(st.Statement) { // its session ended within it, and another has the PID
			tr.abandon(s)
		}
		if s.open == nil {
			tr.begin(s, line)
			// The line of a whole Query names no transaction unless a block is open after it.
			if len(q.Statements) == 1 && !effects.OpensBlock(st.Statement) && (ends(st.Statement) && line.Ended || line.Ended && !line.Extended && line.Transaction != "") {
				s.open.block = true
				s.open.blame(Unknown, partlyLogged, nil)
			}
		}
		tr.judge(s, st, own, line)
		if ends(st.Statement) {
			snapshot := s.open.snapshot
			if tr.end(s); st.Chain {
				s.open = &transaction{block: true, primary: true, snapshot: snapshot}
			}
		}
	}
	// Executes up to a Sync share a transaction, which only its ID shows.
	if t := s.open; t != nil {
		if t.id = cmp.Or(t.id, line.Transaction); !t.block && (!line.Extended || t.id == "") {
			tr.end(s)
		}
	}
}

func (tr *traffic) begin(s *session, line *serverlog.Statement) {
	level := cmp.Or(s.isolation, tr.server.isolationOf(line.User, s.db.name))
	s.open = &transaction{snapshot: level == effects.Snapshot}
}

func (tr *traffic) judge(s *session, st *statement, q *effects.Query, line *serverlog.Statement) {
	t := s.open
	t.block = t.block || effects.OpensBlock(st.Statement)
	if st.Kind == effects.Execute {
		if prepare := effects.FindPrepare(line.Prepare, st.Name, utf8); prepare != nil {
			q = st.catalog.Analyze(prepare, utf8)
			st.body = q.Statements
		} else {
			t.blame(Unknown, partlyLogged, st)
		}
	}
	switch {
	case s.db.catalog == nil:
		t.blame(Unknown, noCatalog, nil)
	case st.Flags&effects.Unparsed != 0:
		t.blame(Unknown, notParsed, nil) // nor can its values be told from its names
	case len(q.Lacks()) > 0 && st.Flags&effects.Defines != effects.Defines && !t.made.Anything():
		t.blame(Unknown, missingObject, st)
	}
	if level, changes := st.defaultIsolation(); changes {
		s.isolation = level
	}
	t.noteQuery(q, st)
	t.add(st)
}

// abandon ends a session's transaction, if it has one, though the log has not shown its end.
func (tr *traffic) abandon(s *session) {
	if s.open == nil {
		return
	}
	if s.open.block {
		s.open.blame(Unknown, partlyLogged, nil)
	}
	tr.end(s)
}

func (tr *traffic) finish() {
	for _, s := range tr.sessions {
		tr.abandon(s)
	}
	clear(tr.sessions)
}

func (tr *traffic) end(s *session) {
	t, db := s.open, s.db
	s.open = nil
	db.Transactions, db.Queries = db.Transactions+1, db.Queries+t.queries
	if t.faults[NotReplayed].reason == "" {
		t.faults[Unknown] = cmp.Or(t.faults[Unknown], t.drawn)
	}
	if t.faults[Unknown].reason != "" {
		tr.count(db, Unknown, t.faults[Unknown])
		return
	}
	if db.BlockReads += t.blockReads; t.onReplica() {
		db.OnReplicas++
	}
	if t.faults[NotReplayed].reason != "" {
		t.faults[Contended] = fault{}
	}
	for kind, f := range t.faults {
		if f.reason != "" {
			tr.count(db, Kind(kind), f)
		}
	}
}

func (tr *traffic) count(db *database, kind Kind, f fault) {
	*db.of(kind)++
	key := Fault{Kind: kind, Reason: f.reason, Database: db.name, Statement: f.statement}
	if len(tr.faults) >= mostFaults && tr.faults[key] == 0 {
		key.Database, key.Statement = others, others
	}
	tr.faults[key]++
}
