package effects

import (
	"slices"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// PL/pgSQL converts any value to the type of the variable or the result that gets it, by way of text if there is no cast.

// A store is a statement that gives values to variables, or to the function's result.
type store struct {
	targets []sqltext.Token // between commas; none for the result
	sql     string          // the query whose columns they get, or empty if there is none
}

// A declared is a variable and the tokens of its type.
type declared struct{ name, typeName []sqltext.Token }

// stores notes that targets get the columns of the last piece.
func (c *cutter) stores(targets []sqltext.Token) {
	c.stored = append(c.stored, store{targets, c.pieces[len(c.pieces)-1].sql})
}

// storesUnknown notes that any variable among tokens may get any value.
func (c *cutter) storesUnknown(tokens []sqltext.Token) {
	for i, t := range tokens {
		if i > 1 && c.Is(tokens[i-1], ".") && !c.starts(tokens[i+1:], "(") {
			c.stored = append(c.stored, store{targets: tokens[i-2 : i+1]})
		} else if c.variableName(t) != "" {
			c.stored = append(c.stored, store{targets: tokens[i : i+1]})
		}
	}
}

// bodyConverts reports whether the scope's function may make a time from text.
func (s *timeScope) bodyConverts() bool {
	source := s.catalog.bodyOf(s.function.ID)
	s.addSQL(sqltext.Scanner{Text: []byte(source.SQL)})
	body := cutter{Scanner: sqltext.Scanner{Text: []byte(source.PLpgSQL)}, variables: variables{}}
	if !body.cut() {
		return true
	}
	trees := map[string]*pg.Node{}
	for _, p := range body.pieces {
		trees[p.sql] = s.addSQL(sqltext.Scanner{Text: []byte(p.sql)})
	}
	for _, d := range body.declared {
		t := s.declaredType(&body, d.typeName)
		if d.name == nil && t != noTime { // a cursor's arguments
			return true
		} else if d.name != nil {
			s.variables[body.Name(d.name[0])] = append(s.variables[body.Name(d.name[0])], t)
		}
	}
	return s.converts() || slices.ContainsFunc(body.stored, func(st store) bool { return s.storeConverts(&body, st.targets, trees[st.sql]) })
}

func (s *timeScope) declaredType(body *cutter, typeName []sqltext.Token) timeness {
	typeName, _ = body.until(typeName, "collate", "not")
	head, rest := body.until(typeName, "%")
	if body.starts(drop(rest, 1), "type") && len(head) > 0 || body.starts(head, "alias") {
		name := body.variableName(head[len(head)-1])
		switch found := slices.Concat(s.columns(name), s.variables[name]); {
		case allOnlyTime(found):
			return onlyTime
		case anyTime(found):
			return maybeTime
		}
		return noTime
	}
	most := noTime
	for i, t := range head {
		if t.IsName() && !body.starts(head[i+1:], ".") {
			most = max(most, s.catalog.timenessOfName(body.Name(t)))
		}
	}
	return most
}

func (s *timeScope) storeConverts(body *cutter, targets []sqltext.Token, query *pg.Node) bool {
	values := outputsOf(query)
	if targets == nil { // a row is returned only if its types are the very same
		result := s.function.typing().Value
		u := s.catalog.unit(typeNode(result))
		return s.catalog.timeness(result) != noTime && (u == nil || u.Also.kind() != ofRelation) && (values == nil || s.mayBeText(values...))
	}
	if len(targets) == 1 && fillsOwnRow(body, body.variableName(targets[0]), query.GetSelectStmt()) {
		return false
	}
	for i := 0; len(targets) > 0; i++ {
		target, rest := body.until(targets, ",")
		given := values // a lone target may be a row
		if targets = drop(rest, 1); i > 0 || len(rest) > 0 {
			given = values[min(i, len(values)):min(i+1, len(values))]
		}
		if s.takesTime(body, target) && (len(given) == 0 || s.mayBeText(given...)) {
			return true
		}
	}
	return false
}

// outputsOf returns the columns of a query, or nil if they cannot be counted.
func outputsOf(query *pg.Node) (values []*pg.Node) {
	for _, target := range slices.Concat(query.GetSelectStmt().GetTargetList(), query.GetInsertStmt().GetReturningList(),
		query.GetUpdateStmt().GetReturningList(), query.GetDeleteStmt().GetReturningList()) {
		value := target.GetResTarget().GetVal()
		if slices.ContainsFunc(slices.Concat(value.GetColumnRef().GetFields(), value.GetAIndirection().GetIndirection()), isStar) {
			return nil
		}
		values = append(values, value)
	}
	return values
}

func isStar(field *pg.Node) bool { return field.GetAStar() != nil }

// fillsOwnRow recognises SELECT * INTO a variable of the table's row type.
func fillsOwnRow(body *cutter, variable string, query *pg.SelectStmt) bool {
	if len(query.GetTargetList()) != 1 || len(query.FromClause) != 1 || query.WithClause != nil ||
		!slices.ContainsFunc(query.TargetList[0].GetResTarget().GetVal().GetColumnRef().GetFields(), isStar) {
		return false
	}
	table, declares := query.FromClause[0].GetRangeVar().GetRelname(), false
	for _, d := range body.declared {
		if d.name == nil || body.Name(d.name[0]) != variable {
			continue
		}
		head, _ := body.until(d.typeName, "%")
		if declares = len(head) > 0 && table != "" && body.variableName(head[len(head)-1]) == table; !declares {
			break
		}
	}
	return declares
}

// takesTime reports whether a variable, or a field or an element of one, may hold a time.
func (s *timeScope) takesTime(body *cutter, target []sqltext.Token) bool {
	_, field := body.until(target, ".")
	switch {
	case len(target) == 0:
		return false
	case field == nil:
		return anyTime(s.variables[body.variableName(target[0])])
	case len(field) < 2:
		return true
	}
	name := body.variableName(field[1])
	found := slices.Concat(s.columns(name), s.variables[name])
	return found == nil || anyTime(found) || !body.Is(target[0], "new", "old") && (s.opaque || s.aliases[name] != nil)
}
