package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

const timeOfDay = "15:04:05.000"

// A query is a text, which a driver may prepare once and run often.
type query struct {
	sql    string
	via    string // the protocol
	types  []uint32
	fields []pgproto3.FieldDescription
	writes []write
}

type write struct{ verb, table string }

// These patterns know only the programs' own SQL. They leave the count independent of the proxy's analysis.
var (
	commentPattern  = regexp.MustCompile(`(?s)/\*.*?\*/|(?m:^\s*--[^\n]*)`)
	writePattern    = regexp.MustCompile(`(?i)(?:^|[()]|\bbegin\b)\s*(insert|update|delete)\s+(?:into\s+|from\s+)?(?:"?\w+"?\.)?"?(\w+)`)
	snapshotPattern = regexp.MustCompile(`(?i)isolation level (repeatable read|serializable)`)
	constantPattern = regexp.MustCompile(`'(?:[^']|'')*'|\d+`)
)

func newQuery(sql, via string, types []uint32) *query {
	q := &query{sql: sql, via: via, types: types}
	if !q.begins("select") {
		for _, m := range writePattern.FindAllStringSubmatch(commentPattern.ReplaceAllString(sql, " "), -1) {
			q.writes = append(q.writes, write{strings.ToLower(m[1]), m[2]})
		}
	}
	return q
}

func (q *query) begins(word string) bool {
	sql := strings.TrimSpace(q.sql)
	return len(sql) >= len(word) && strings.EqualFold(sql[:len(word)], word)
}

// A statement is one run of a query.
type statement struct {
	*query
	bind     pgproto3.Bind
	rows     [][][]byte
	tag      pgconn.CommandTag
	answered time.Time
}

// format returns that of value i, from a Bind's list.
func format(codes []int16, i int) int16 {
	if len(codes) == 0 {
		return pgproto3.TextFormat
	}
	return codes[min(i, len(codes)-1)]
}

// A transaction is what a driver sent and got between two idle states of its connection.
type transaction struct {
	statements []*statement
	settings   []string // the SET statements of its session
	block      bool
	wrote      bool // its client has been told of a changed row
	err        *pgproto3.ErrorResponse
	errAt      time.Time

	// Of an interrupted one:
	before  int    // the number of statements that were answered before the fault
	changed string // one of those whose result was out of date by then, and how
}

func (t *transaction) committed() bool {
	return t.err == nil && !slices.ContainsFunc(t.statements, func(s *statement) bool { return s.tag.String() == "ROLLBACK" })
}

func (t *transaction) readCommitted() bool {
	return !slices.ContainsFunc(t.statements, func(s *statement) bool { return snapshotPattern.MatchString(s.sql) })
}

// cause is its first error, as the client was told.
func (t *transaction) cause() string {
	if _, reason, ok := strings.Cut(t.err.Detail, "carried over: "); ok {
		return t.err.Code + ": " + strings.TrimSuffix(reason, ".")
	}
	return t.err.Code + ": " + t.err.Message
}

// shape is the same for transactions that make the same writes in the same order.
func (t *transaction) shape() string {
	var writes []string
	for _, s := range t.statements {
		if len(s.writes) > 0 {
			writes = append(writes, constantPattern.ReplaceAllString(s.sql, "?"))
		}
	}
	return fmt.Sprint(t.block, slices.Compact(writes))
}

func (t *transaction) String() string {
	var text strings.Builder
	for i, s := range t.statements {
		fmt.Fprintf(&text, "  %s [%s] %.3000s\n", s.answered.Format(timeOfDay), s.via, strings.Join(strings.Fields(s.sql), " "))
		if len(s.bind.Parameters) > 0 {
			fmt.Fprintf(&text, "      with %.40q\n", s.bind.Parameters)
		}
		fmt.Fprintf(&text, "      gave %s %.40q\n", s.tag, s.rows[:min(2, len(s.rows))])
		if i+1 == t.before {
			text.WriteString("  -------- the fault --------\n")
		}
	}
	if t.err != nil {
		fmt.Fprintf(&text, "  %s %s %s: %s. %s\n", t.errAt.Format(timeOfDay), t.err.Severity, t.err.Code, t.err.Message, t.err.Detail)
	}
	if t.changed != "" {
		fmt.Fprintf(&text, "  Another client had changed what it read: %s\n", t.changed)
	}
	return text.String()
}
