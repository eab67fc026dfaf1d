package session

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/query"
	"holdfast/internal/agent/minidb/settings"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/shared/wire"
)

// statement is a prepared statement.
type statement struct {
	node   *pg.Node    // nil if the text was empty
	plan   *query.Plan // nil for a utility statement
	params []value.Type
}

// portal is a statement with its arguments.
type portal struct {
	*statement
	args    []value.Value
	columns []query.Column // nil if it returns no rows
	formats formats
	depth   int // how many savepoints were open when it was made

	// A portal that is fetched in parts runs whole at the first Execute. An error
	// is held back until the rows before it have been fetched.
	started bool
	rows    [][]value.Value
	failure *wire.Error
	tag     string
}

// formats holds the format codes of a Bind: none, one for all, or one each.
type formats []int

func (f formats) code(i int) int {
	if len(f) == 0 {
		return 0
	}
	return f[min(i, len(f)-1)]
}

func (f formats) binary(i int) bool {
	if f.code(i) > 1 {
		sqlerr.Raise("22023", "unsupported format code: %d", f.code(i))
	}
	return f.code(i) == 1
}

// parseText parses a text, and remembers the trees of short ones, which clients repeat.
func (s *Session) parseText(text []byte) []*pg.RawStmt {
	const longest, most = 512, 128
	statements, ok := s.parsed[string(text)]
	if ok {
		return statements
	}
	if statements = query.Parse(string(text)); len(text) <= longest {
		if len(s.parsed) == most {
			clear(s.parsed)
		}
		s.parsed[string(text)] = statements
	}
	return statements
}

// limitTime applies statement_timeout until stop. Compiling needs it too, since that waits for a table's lock.
func (s *Session) limitTime() (stop func() bool) {
	timeout := s.sql.Settings.StatementTimeout
	if timeout <= 0 {
		return func() bool { return false }
	}
	return time.AfterFunc(timeout, func() {
		s.sql.Txn.Interrupt(sqlerr.New("57014", "canceling statement due to statement timeout"))
	}).Stop
}

func (s *Session) prepare(n *pg.Node, params []value.Type) *statement {
	prepared := &statement{node: n, params: params}
	if query.Plannable(n) {
		defer s.limitTime()()
		prepared.plan = s.sql.Compile(n, params)
		prepared.params = prepared.plan.Params
	} else if i := slices.Index(params, value.Unknown); i >= 0 {
		sqlerr.Raise("42P18", "could not determine data type of parameter $%d", i+1)
	}
	return prepared
}

func (s *Session) remember(name string, prepared *statement) {
	if s.statements[name] != nil {
		sqlerr.Raise("42P05", `prepared statement "%s" already exists`, name)
	}
	s.statements[name] = prepared
}

func (s *Session) statement(name string) *statement {
	prepared := s.statements[name]
	if prepared == nil && name == "" {
		sqlerr.Raise("26000", "unnamed prepared statement does not exist")
	} else if prepared == nil {
		sqlerr.Raise("26000", `prepared statement "%s" does not exist`, name)
	}
	return prepared
}

// columnsOf describes a statement's result as it would be now.
func (s *Session) columnsOf(prepared *statement) []query.Column {
	if prepared.plan != nil {
		defer s.limitTime()()
		s.sql.Refresh(prepared.plan)
		return prepared.plan.Columns
	}
	if show := prepared.node.GetVariableShowStmt(); show != nil {
		sqlerr.RefuseIf(show.Name == "all", "SHOW ALL")
		s.sql.Settings.Get(show.Name)
		return []query.Column{{Name: settings.Spelling(show.Name), Type: value.Text, Modifier: value.NoModifier}}
	}
	if execute := prepared.node.GetExecuteStmt(); execute != nil && s.statements[execute.Name] != nil {
		if inner := s.statements[execute.Name]; inner.plan != nil {
			return s.columnsOf(inner)
		}
	}
	return nil
}

// open makes a portal, and raises what PostgreSQL would while it plans and starts it.
func (s *Session) open(prepared *statement, args []value.Value) *portal {
	p := &portal{statement: prepared, args: args, columns: s.columnsOf(prepared), depth: len(s.savepoints)}
	if plan := prepared.plan; plan != nil {
		if s.sql.Fold(plan, args); plan.Verb == "SELECT" {
			s.sql.RequireAllowed(plan)
		}
	}
	return p
}

// run executes a portal's statement whole, and returns its command tag.
func (s *Session) run(p *portal, emit func([]value.Value)) string {
	defer s.limitTime()()
	defer func() { s.executed = s.phase != idle }()
	plan, args := p.plan, p.args
	if execute := p.node.GetExecuteStmt(); execute != nil {
		plan = s.statement(execute.Name).plan
		sqlerr.RefuseIf(plan == nil, "EXECUTE of a utility statement")
		if len(execute.Params) != len(plan.Params) {
			sqlerr.Raise("42601", `wrong number of parameters for prepared statement "%s"`, execute.Name)
		}
		args = s.sql.Evaluate(execute.Params, plan.Params)
	}
	if plan == nil {
		return s.utility(p.node, emit)
	}
	return plan.Verb + " " + strconv.Itoa(s.sql.Run(plan, args, emit))
}

// fetch sends up to limit rows, or all if limit is 0. It returns the command
// tag, or "" if the portal is suspended.
func (s *Session) fetch(p *portal, limit int) string {
	if p.started && p.columns == nil {
		sqlerr.Raise("55000", "portal cannot be run")
	}
	if !p.started {
		p.started = true
		reads := p.plan != nil && p.plan.Verb == "SELECT"
		if p.columns == nil || limit == 0 && reads {
			p.tag = s.run(p, func(row []value.Value) { s.sendRow(p, row) })
			return p.tag
		}
		p.failure = sqlerr.Catch(func() { p.tag = s.run(p, func(row []value.Value) { p.rows = append(p.rows, row) }) })
		// Only the error of an expression can wait: after any other, rows might be half written.
		if p.failure != nil && (!reads || p.plan.Writes() || !strings.HasPrefix(p.failure.Code, "22")) {
			panic(p.failure)
		}
	}
	count := 0
	for ; len(p.rows) > 0 && (count < limit || limit == 0); count, p.rows = count+1, p.rows[1:] {
		s.sendRow(p, p.rows[0])
	}
	if limit > 0 && count == limit {
		return ""
	} else if p.failure != nil {
		panic(p.failure)
	}
	if i := strings.LastIndexByte(p.tag, ' '); i >= 0 {
		return p.tag[:i+1] + strconv.Itoa(count)
	}
	return p.tag
}

func (s *Session) sendRow(p *portal, row []value.Value) {
	out := binary.BigEndian.AppendUint16(wire.Begin(s.out, wire.DataRow), uint16(len(row)))
	for i, v := range row {
		out = p.columns[i].Type.AppendField(s.sql, out, v, p.formats.binary(i))
	}
	if s.out = wire.End(out, len(s.out)); len(s.out) >= bufferSize {
		s.flush()
	}
}
