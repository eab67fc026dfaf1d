package generated

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
)

// A client may learn a default's value by a later query. No reply would show a wrong guess, which would give the
// new row another's value. So the query's row must be proven to be the new one, and as it was inserted.

// selection is a query of one table that its client has been answered for.
type selection struct {
	entry
	reply reply
	from  *pg.RangeVar
	equal map[int]value // what its WHERE clause requires of columns, by their places
	whole bool          // that is all it requires, and the reply has every row that has met it
}

// selectedLater returns a column's values in the rows that have a source, if later queries have shown them.
// UUIDs have no order, so the source of one that was not shown is just taken out.
func (in *insertion) selectedLater(i int, sources []*source) (values []value) {
	c, n := in.columns[i], in.stmt
	if n != in.top || in.query != nil || n.OnConflictClause != nil || n.WithClause != nil || !in.shown.completed || in.shown.noRows || c.Name == "" {
		return nil
	}
	selections, found := in.selections(append([]string{c.Name}, in.table.Key...)), slices.Clone(sources)
	for row, s := range sources {
		if s == nil {
			continue
		}
		if v := in.selected(row, c.place, selections); v != nil {
			values = append(values, *v)
		} else if found[row] = nil; s.sequences != nil {
			values = nil
			break
		}
	}
	if len(values) < len(sources) && !slices.Contains(sources, nil) { // only a key tells which row has had which UUID, so that comes first
		if all := in.selectedTogether(c.place, sources[0], selections); all != nil {
			values, found = all, sources
		}
	}
	if values == nil || in.table.MayReplace(c.Name) || slices.ContainsFunc(in.table.Key, in.table.MayReplace) || in.table.CodeMayChange(in.Query) {
		return nil
	}
	copy(sources, found)
	return values
}

// selections lists those that come before anything that may have removed a new row, or changed one of some columns.
func (in *insertion) selections(columns []string) (found []selection) {
	table := in.stmt.Relation
	untouched := !in.Effects.RunsCode
	for _, e := range in.later {
		st := e.Effects
		if e.mayChangeNames() || st.Kind == effects.RollbackTo || e.Text == nil {
			break
		}
		if !e.Query.ComputesNames() && !slices.Contains(e.Query.Names(), table.Relname) {
			continue
		}
		tree := parse(e.Text, in.scope.Lexing)
		if st.Flags&effects.Writes != 0 {
			if !in.leavesAlone(tree, st, columns) || in.table.CodeMayChange(e.Query) {
				break
			}
			untouched = untouched && !st.RunsCode && tree.GetUpdateStmt() == nil
		}
		n := tree.GetSelectStmt()
		if len(n.GetFromClause()) != 1 || n.WithClause != nil || n.GroupClause != nil || !e.told {
			continue
		}
		if from := n.FromClause[0].GetRangeVar(); in.names(from) && from.Alias.GetColnames() == nil {
			s := in.selectionOf(e, n)
			s.whole = s.whole && untouched && from.Inh
			found = append(found, s)
		}
	}
	return found
}

// mayChangeNames reports whether a name or a constant may mean something else from this statement on.
func (e entry) mayChangeNames() bool {
	st := e.Effects
	return e.followsGap || e.Unseen || st.Flags&(effects.Opaque|effects.ResetsAll) != 0 || st.SetsAny ||
		slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !strings.Contains(set.Name, ".") })
}

// leavesAlone reports whether a write that reaches the table deletes nothing, and sets none of the columns.
// A view, a rule, a foreign key, a trigger or a computed column could do that under another name.
func (in *insertion) leavesAlone(tree *pg.Node, st *effects.Statement, columns []string) bool {
	switch n := tree.GetNode().(type) {
	case *pg.Node_InsertStmt:
		into := n.InsertStmt.Relation
		return n.InsertStmt.WithClause == nil && n.InsertStmt.OnConflictClause.GetTargetList() == nil && in.scope.Target(into.Schemaname, into.Relname) != nil
	case *pg.Node_UpdateStmt:
		return n.UpdateStmt.WithClause == nil && in.names(n.UpdateStmt.Relation) && !st.RunsCode &&
			!slices.ContainsFunc(in.table.Generated, func(c effects.Column) bool { return c.Computed && slices.Contains(columns, c.Name) }) &&
			!slices.ContainsFunc(n.UpdateStmt.TargetList, func(set *pg.Node) bool { return slices.Contains(columns, set.GetResTarget().Name) })
	case *pg.Node_SelectStmt:
		return n.SelectStmt.WithClause == nil
	}
	return false
}

func (in *insertion) names(table *pg.RangeVar) bool {
	return table.GetRelname() == in.stmt.Relation.Relname && table.Schemaname == in.stmt.Relation.Schemaname
}

// column returns one of the table's, for each row that the query has given.
func (s selection) column(place int) []value {
	if values, loose := s.reply.of(origin{table: s.from, place: place}); !loose {
		return values
	}
	return nil
}

// exactly is for a key, which may be any text: lower(name) shows another row's.
func (s selection) exactly() selection {
	s.reply = s.reply.exactly()
	return s
}

// dated text depends on the settings of its Parse, which may have been in an earlier transaction.
var dated = regexp.MustCompile(`^\s*\d{1,4}[-/:.]\d`)

func (in *insertion) selectionOf(e entry, n *pg.SelectStmt) selection {
	s := selection{entry: e, reply: reply{in.traceColumns(n, e.Bind, in.table), e.rows, e.Bind}, from: n.FromClause[0].GetRangeVar(), equal: map[int]value{}}
	s.whole = !e.moreRows && len(column(e.rows, nil, 0)) == e.selected && // the tag counts only the last Execute's
		!e.Effects.Secured && skipsNone(n, e) && n.HavingClause == nil && n.DistinctClause == nil && in.onlyScalars(slices.Concat(n.TargetList, n.SortClause))
	for terms := []*pg.Node{n.WhereClause}; len(terms) > 0 && n.WhereClause != nil; terms = terms[1:] {
		if and := terms[0].GetBoolExpr(); and.GetBoolop() == pg.BoolExprType_AND_EXPR {
			terms = append(terms, and.Args...)
			continue
		}
		term := terms[0].GetAExpr()
		place, v := in.table.Place(lastName(term.GetLexpr().GetColumnRef().GetFields())), given(equated(term), e.Bind)
		if place >= 0 && v.data != nil && s.equal[place].data == nil {
			s.equal[place] = v
		} else {
			s.whole = false
		}
	}
	return s
}

// equated returns the right side of =, or of IN with one value.
func equated(term *pg.A_Expr) *pg.Node {
	switch list := term.GetRexpr().GetList().GetItems(); {
	case lastName(term.GetName()) != "=":
	case term.Kind == pg.A_Expr_Kind_AEXPR_OP:
		return term.Rexpr
	case term.Kind == pg.A_Expr_Kind_AEXPR_IN && len(list) == 1:
		return list[0]
	}
	return nil
}

// skipsNone reports whether a query's LIMIT and OFFSET have left no row out.
func skipsNone(n *pg.SelectStmt, e entry) bool {
	limit, _ := given(n.LimitCount, e.Bind).integer()
	offset, known := given(n.LimitOffset, e.Bind).integer()
	return (n.LimitCount == nil || limit > int64(e.selected)) && (n.LimitOffset == nil || known && offset == 0)
}

// selectedTogether returns a column of all the new rows, if a query that accepts each of them has given no more rows than those.
func (in *insertion) selectedTogether(place int, from *source, selections []selection) []value {
	for _, s := range selections {
		values := s.column(place)
		all := s.whole && len(values) == len(in.rows) && s.selected == len(in.rows) // an aggregate has one row for any number
		for place, v := range s.equal {
			for row := range in.rows {
				all = all && in.has(row, place, v)
			}
		}
		if all && (len(values) == 1 || in.sort(from, values)) {
			return values
		}
	}
	return nil
}

// selected returns a column of a new row, if a query has given it by its primary key, or by other values that only it has.
func (in *insertion) selected(row, place int, selections []selection) *value {
	for _, s := range selections {
		values := s.column(place)
		only := s.whole && s.selected == 1 && len(values) == 1 // an aggregate has one row for any number
		for place, v := range s.equal {
			only = only && in.has(row, place, v)
		}
		matches := slices.Repeat([]bool{only || len(in.table.Key) > 0}, len(values))
		for _, name := range in.table.Key {
			key := in.table.Place(name)
			keys := slices.Repeat([]value{s.equal[key]}, len(values))
			if shown := s.exactly().column(key); len(shown) == len(values) {
				keys = shown
			}
			for i := range matches {
				matches[i] = only || matches[i] && in.has(row, key, keys[i])
			}
		}
		if i := slices.Index(matches, true); i >= 0 {
			return &values[i]
		}
	}
	return nil
}

// has reports whether a new row surely has a value in a column.
func (in *insertion) has(row, place int, v value) bool {
	i := slices.IndexFunc(in.columns, func(c insertColumn) bool { return c.place == place })
	if i < 0 || place < 0 || v.data == nil {
		return false
	}
	own := given(in.rows[row][i], in.Bind)
	n, isInteger := v.integer()
	switch m, ownIsInteger := own.integer(); {
	case own.data == nil || own.mayBeRespelt():
		return false
	case in.columns[i].Sequence != 0:
		return isInteger && ownIsInteger && n == m
	case in.columns[i].MakesUUID() && !own.binary:
		return string(own.data) == v.uuid().String()
	}
	return own.binary == v.binary && bytes.Equal(own.data, v.data) && !dated.Match(v.data)
}

// mayBeRespelt reports whether an input may be a number or a UUID that a column of text would get in another spelling, as 1e3 and '007'::int do.
func (v value) mayBeRespelt() bool {
	text := string(v.data)
	if _, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil && !v.binary {
		return !plainNumber.MatchString(text)
	}
	return !v.binary && len(text) > len(uuid.Nil) && v.uuid() != uuid.Nil && v.uuid().String() != text
}

var plainNumber = regexp.MustCompile(`^(0|-?[1-9]\d*)(\.\d+)?$`)
