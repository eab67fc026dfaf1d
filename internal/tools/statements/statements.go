// Package statements sums pg_stat_statements over a cluster's nodes, and tells Holdfast's own statements from the applications'.
package statements

import (
	"context"
	"errors"
	"regexp"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/effects"
)

// Key names a statement on every node, since a standby has the primary's OIDs.
type Key struct {
	Database string `json:"database"`
	User     string `json:"user"`
	ID       int64  `json:"queryid,string"`
}

// Use is what a statement has cost.
type Use struct {
	Calls   int64   `json:"calls"`
	Rows    int64   `json:"rows"`
	Seconds float64 `json:"seconds"` // of planning and execution
}

// Add takes in more.
func (u *Use) Add(more Use) {
	u.Calls, u.Rows, u.Seconds = u.Calls+more.Calls, u.Rows+more.Rows, u.Seconds+more.Seconds
}

// Entry is a statement on one node.
type Entry struct {
	Use
	Text string
}

// Reading is one node's.
type Reading map[Key]Entry

// Read asks a server, through any database that has the extension.
func Read(ctx context.Context, superuser *pgx.ConnConfig) (Reading, error) {
	var failures error
	for databases, i := []string{superuser.Database}, 0; i < len(databases); i++ {
		config := superuser.Copy()
		config.Database = databases[i]
		reading, others, err := readIn(ctx, config)
		switch {
		case reading != nil, i == 0 && err != nil:
			return reading, err
		case i == 0:
			databases = append(databases, others...)
		}
		failures = errors.Join(failures, err)
	}
	return nil, errors.Join(errors.New("no database has pg_stat_statements; add it to shared_preload_libraries, and run CREATE EXTENSION pg_stat_statements in any one"), failures)
}

func readIn(ctx context.Context, config *pgx.ConnConfig) (_ Reading, others []string, err error) {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	defer conn.Close(ctx)
	var schema *string
	if err := conn.QueryRow(ctx, `select (select extnamespace::regnamespace::text from pg_extension where extname = 'pg_stat_statements'),
		array(select datname::text from pg_database where datallowconn and datname <> current_database() order by 1)`).Scan(&schema, &others); err != nil || schema == nil {
		return nil, others, err
	}
	rows, _ := conn.Query(ctx, `select coalesce(datname::text, dbid::text), pg_get_userbyid(userid)::text, queryid, calls, rows, (total_plan_time + total_exec_time) / 1000, coalesce(query, '')
		from `+*schema+`.pg_stat_statements(true) left join pg_database d on d.oid = dbid where toplevel`)
	var key Key
	var e Entry
	reading := Reading{}
	_, err = pgx.ForEachRow(rows, []any{&key.Database, &key.User, &key.ID, &e.Calls, &e.Rows, &e.Seconds, &e.Text}, func() error {
		reading[key] = e
		return nil
	})
	return reading, nil, err
}

// Since takes an earlier reading off. An entry that has fallen was reset or evicted meanwhile, and counts whole.
func (r Reading) Since(earlier Reading) Reading {
	since := Reading{}
	for key, e := range r {
		if was := earlier[key]; was.Calls <= e.Calls && was.Seconds <= e.Seconds {
			e.Add(Use{-was.Calls, -was.Rows, -was.Seconds})
		}
		if e.Calls > 0 {
			since[key] = e
		}
	}
	return since
}

// Total is a statement on all nodes.
type Total struct {
	Key
	Use
	Text  string         `json:"query"`
	Own   bool           `json:"own"`
	Nodes map[string]Use `json:"nodes"`
}

// Sum takes the readings by node.
func Sum(readings map[string]Reading) (totals []Total) {
	places := map[Key]int{}
	for node, reading := range readings {
		for key, e := range reading {
			if _, has := places[key]; !has {
				places[key] = len(totals)
				totals = append(totals, Total{Key: key, Text: e.Text, Own: key.User == engine.AgentRole || isProxys(e.Text), Nodes: map[string]Use{}})
			}
			t := &totals[places[key]]
			t.Nodes[node] = e.Use
			t.Add(e.Use)
		}
	}
	return totals
}

var (
	proxysQuery   = regexp.MustCompile(`(?s)^(?:select|with)\b.*\bpg_catalog\.`)
	proxysCommand = regexp.MustCompile(`^set local (?:role|statement_timeout)\b|"holdfast\.|\b(?:holdfast_ddl|pg_toast_temp_holdfast)`)
)

// isProxys goes by their style, since they run as the client's role: they are in lower case, name pg_catalog, and use no table or function from elsewhere.
func isProxys(text string) bool {
	if !proxysQuery.MatchString(text) {
		return proxysCommand.MatchString(text)
	}
	tree, err := effects.Parse(text)
	if err != nil {
		return false
	}
	own, queries := true, map[string]bool{}
	var tables []*pg.RangeVar
	var visit func(node any)
	visit = func(node any) {
		switch n := node.(type) {
		case *pg.CommonTableExpr:
			queries[n.Ctename] = true
		case *pg.RangeVar:
			tables = append(tables, n)
		case *pg.FuncCall:
			own = own && len(n.Funcname) == 2 && n.Funcname[0].GetString_().GetSval() == "pg_catalog"
		}
		effects.EachChild(node, visit)
	}
	for _, st := range tree.Stmts {
		visit(st.Stmt)
	}
	for _, t := range tables {
		own = own && (t.Schemaname == "pg_catalog" || t.Schemaname == "" && queries[t.Relname])
	}
	return own
}
