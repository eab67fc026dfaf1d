package effects

import (
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/zeebo/xxh3"
)

// The server locks every table that a SELECT names, whatever its plan, until the transaction ends. This file lists those, and
// tells whether the statement needs anything else of its transaction. If not, a standby can answer it once they are locked.

// listTables takes a statement of the client's own text, after it has been walked.
func (w *walker) listTables(tree *pg.Node) {
	if w.top.Detachable = tree.GetSelectStmt() != nil; !w.top.Detachable {
		return
	}
	contains([]*pg.Node{tree}, func(node any) bool {
		var name string
		switch n := node.(type) {
		case *pg.RangeVar:
			if !w.cteReads[n] {
				w.listTable(w.src.resolve(n.Schemaname), w.src.resolve(n.Relname))
			}
		case *pg.SelectStmt:
			w.nested = w.nested || n != tree.GetSelectStmt()
		case *pg.TypeName:
			_, name = w.qualified(n.Names)
		case *pg.A_Indirection: // a field may be a cast or a call, as in (word).date
			for _, part := range n.Indirection {
				w.mayConvertField(w.src.resolve(part.GetString_().GetSval()))
			}
		case *pg.FuncCall:
			_, name = w.qualified(n.Funcname)
		}
		w.mayConvertTo(name)
		return false
	})
}

func (w *walker) listTable(schema, name string) {
	st := w.top
	if strings.Contains(schema+name, `"`) || strings.Contains(schema+name, sqltext.Hole) {
		st.Detachable = false
		return
	}
	if schema != "" {
		name = schema + `"` + name
	}
	if !slices.Contains(st.Tables, name) {
		st.Tables = append(st.Tables, name)
	}
}

// PositionOfTable returns where a query first names one of its Tables, as an error would count. Without such a place it returns the start.
func PositionOfTable(text []byte, table string) int {
	tree, _ := Parse(string(text))
	first := len(text)
	for _, st := range tree.GetStmts() {
		contains([]*pg.Node{st.Stmt}, func(node any) bool {
			if n, is := node.(*pg.RangeVar); is && strings.TrimPrefix(n.Schemaname+`"`+n.Relname, `"`) == table {
				first = min(first, int(n.Location))
			}
			return false
		})
	}
	return 1 + utf8.RuneCount(text[:first%max(1, len(text))])
}

// mayConvertTo notes a type. Those of time take a text 'now' or 'today', which may come from a column, for the transaction's.
// A user's type or a row may contain one. Most do not, such as an enum that is named like a column.
func (w *walker) mayConvertTo(name string) {
	element := strings.TrimPrefix(name, "_")
	if convertsTimes[element] || inputFunctions[name] || fillsRow(name) || len(w.catalog.named(element).relations) > 0 ||
		w.catalog.timenessOfName(name) != noTime || w.catalog.timenessOfName(element) != noTime {
		w.top.Detachable = false
	}
}

func (w *walker) mayConvertField(name string) {
	if name != "" {
		w.mayConvertTo(name)
	}
}

var convertsTimes = setOf(`date time timetz timestamp timestamptz daterange tsrange tstzrange datemultirange tsmultirange tstzmultirange`)

// settleTables comes when the rest of the statement is known. Only those of a single FROM are surely listed in the order in which the server locks them.
func (w *walker) settleTables(s *Statement) {
	s.Detachable = s.Detachable && (len(s.Tables) == 1 || len(s.Tables) > 1 && !w.nested) && !w.needsItsBlock && s.Flags == 0 && s.Needs|s.Hidden == 0 &&
		len(s.Sets)+len(s.Gets)+len(s.GetsOwn) == 0 && !s.RunsCode && !s.SetsAny && !s.MakesUUID && !w.reached.catalogs && !w.reached.anyTable
}

// noteOtherTables follows a node that the statement reaches. The server locks the tables of a view or a policy along with those that are named,
// but partitions and children only by the plan. A view or a policy may also convert text to a time.
func (w *walker) noteOtherTables(n *node) {
	if w.top == nil || !w.top.Detachable || w.needsItsBlock {
		return
	}
	c, others := w.catalog, relationsRead(n)
	if n.ID.kind() != ofRelation {
		w.needsItsBlock = len(others) > 0
		return
	}
	u := c.unit(n.ID)
	checks := u.node(n.ID.at(actCheck)) // which leads to a child's, and not to those of a view's tables
	w.needsItsBlock = checks != nil && slices.ContainsFunc(others, func(id nodeID) bool { return slices.Contains(checks.Uses, id.at(actCheck)) }) ||
		slices.ContainsFunc(u.typing().FromText, func(oid uint32) bool { return c.timeness(oid) != noTime })
}

// recentReads lets the many shapes that only read the same tables share one Statement.
var recentReads [1024]atomic.Pointer[[1]Statement]

func onlyReading(tables []string, detachable bool) []Statement {
	var hash uint64
	for _, table := range tables {
		hash += xxh3.HashString(table)
	}
	slot := &recentReads[hash%uint64(len(recentReads))]
	shared := slot.Load()
	if shared == nil || shared[0].Detachable != detachable || !slices.Equal(shared[0].Tables, tables) {
		shared = &[1]Statement{{ReadsRows: true, Tables: tables, Detachable: detachable}}
		slot.Store(shared)
	}
	return shared[:]
}
