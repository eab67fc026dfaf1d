package generated

import (
	"cmp"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
)

// insertion is an INSERT with its generated columns spelled out.
type insertion struct {
	*planner
	stmt    *pg.InsertStmt
	table   *effects.Target
	columns []insertColumn
	given   int // how many of those the client has listed

	// rows has the expressions of each row of VALUES. For a query it has one row, which is to be computed from the query's.
	rows    [][]*pg.Node
	query   *pg.SelectStmt
	spreads bool  // a function in VALUES may return a set, so nothing tells how many rows there are
	unshown []int // the columns whose values only a later query may have
	fills   bool  // a value has been put into rows
}

type insertColumn struct {
	effects.Column     // only its Name, or nothing, unless it is generated
	place          int // in the table
}

// insert gives an INSERT the kept values.
func (m *planner) insert(n *pg.InsertStmt) {
	in := &insertion{planner: m, stmt: n, table: m.scope.Target(n.Relation.Schemaname, n.Relation.Relname)}
	if in.table == nil || n.Override == pg.OverridingKind_OVERRIDING_USER_VALUE || !in.spellOut() {
		m.showsUnkept = m.showsUnkept || generates(m.Effects) && len(m.shown.rows) > 0
		return
	}
	for i, c := range in.columns {
		if in.keepColumn(i); m.keepsTime && c.Clock != "" {
			in.fillDefaults(i, c.Clock)
		}
	}
	for _, i := range in.unshown { // the keys are known by now
		sources := in.sources(i)
		s := sources[slices.IndexFunc(sources, func(s *source) bool { return s != nil })]
		in.keepOrDraw(i, s, sources, in.selectedLater(i, sources), true)
	}
	if in.fills {
		in.store()
	}
	m.forRest = append(m.forRest, in.leaveRest)
}

// spellOut reports whether it could tell the columns.
func (in *insertion) spellOut() bool {
	switch from := in.stmt.SelectStmt.GetSelectStmt(); {
	case from == nil:
		in.rows = [][]*pg.Node{nil}
	case from.ValuesLists != nil && from.SortClause == nil && from.LimitCount == nil && from.LimitOffset == nil && from.WithClause == nil:
		for _, row := range from.ValuesLists {
			in.rows = append(in.rows, slices.Clone(row.GetList().Items))
		}
		in.spreads = len(in.rows) == 1 && !in.scope.KeepsCount(in.rows[0]) // the server allows none in a longer list
	default:
		in.query, in.rows = from, [][]*pg.Node{nil}
		for i := range max(len(in.stmt.Cols), len(plainTargets(from))) {
			in.rows[0] = append(in.rows[0], pg.MakeColumnRefNode([]*pg.Node{queryColumn(i)}, 0))
		}
	}
	in.given = len(in.rows[0])
	if in.query != nil && in.given == 0 || in.stmt.Cols != nil && len(in.stmt.Cols) != in.given ||
		slices.ContainsFunc(in.rows, func(row []*pg.Node) bool { return len(row) != in.given || slices.ContainsFunc(row, isStar) }) {
		return false
	}
	in.listColumns()
	for i := range in.rows {
		for len(in.rows[i]) < len(in.columns) {
			in.rows[i] = append(in.rows[i], &pg.Node{Node: &pg.Node_SetToDefault{SetToDefault: &pg.SetToDefault{}}})
		}
	}
	return true
}

func queryColumn(i int) *pg.Node { return pg.MakeStrNode("c" + strconv.Itoa(i)) }

// positional reports whether the values go to the table's first columns.
func (in *insertion) positional() bool { return in.stmt.Cols == nil && in.given > 0 }

func (in *insertion) listColumns() {
	upTo := func(width int) {
		for in.positional() && len(in.columns) < width {
			in.columns = append(in.columns, insertColumn{place: len(in.columns)})
		}
	}
	upTo(in.given)
	for _, listed := range in.stmt.Cols {
		c := insertColumn{effects.Column{Name: listed.GetResTarget().Name}, -1}
		if listed.GetResTarget().Indirection == nil {
			c.place = in.table.Place(c.Name)
		}
		in.columns = append(in.columns, c)
	}
	for _, generated := range in.table.Generated {
		c := insertColumn{generated, in.table.Place(generated.Name)}
		if c.Computed || c.place < 0 {
			continue
		}
		upTo(c.place + 1)
		if i := slices.IndexFunc(in.columns, func(listed insertColumn) bool { return listed.place == c.place || listed.Name == c.Name }); i >= 0 {
			in.columns[i].Column = generated
		} else {
			in.columns = append(in.columns, c)
		}
	}
}

// sources returns that of a column's value in each of the rows, or nil for a row that has none.
func (in *insertion) sources(i int) (sources []*source) {
	c := in.columns[i]
	byDefault := &source{sequences: in.table.SequencesOf(c.Name), uuid7: c.UUID7, stamp: c.Stamp}
	if c.Sequence == 0 && !c.MakesUUID() && !c.Stamp {
		byDefault = nil
	}
	for _, row := range in.rows {
		switch q := in.query; {
		case row[i].GetSetToDefault() != nil:
			sources = append(sources, byDefault)
		case q == nil:
			sources = append(sources, in.sourceOf(row[i]))
		case i < len(plainTargets(q)) && q.DistinctClause == nil && q.GroupClause == nil && !sortsBy(q, i):
			sources = append(sources, cmp.Or(in.sourceOf(plainTargets(q)[i]), in.sourceInFrom(plainTargets(q)[i])))
		default:
			sources = append(sources, nil)
		}
	}
	return sources
}

// sourceInFrom is sourceOf for a column of a query in FROM that has just one row, if that is a random UUID.
func (in *insertion) sourceInFrom(column *pg.Node) *source {
	fields := column.GetColumnRef().GetFields()
	for from := slices.Clone(in.query.FromClause); len(from) > 0 && fields != nil; from = from[1:] {
		if join := from[0].GetJoinExpr(); join != nil {
			if join.IsNatural || join.UsingClause != nil || join.Alias != nil {
				return nil
			}
			from = append(from, join.Larg, join.Rarg)
		}
		item := from[0].GetRangeSubselect()
		inner, of := item.GetSubquery().GetSelectStmt(), lastName(fields[:len(fields)-1])
		if inner == nil || item.Lateral || item.Alias.GetColnames() != nil || !in.oneRow(inner) || of != "" && of != item.Alias.GetAliasname() {
			continue
		}
		for _, target := range inner.TargetList {
			if s := in.sourceOf(target.GetResTarget().Val); s != nil && s.sequences == nil && !s.uuid7 && !s.stamp && target.GetResTarget().Name == lastName(fields) {
				s.inFrom = true
				return s
			}
		}
	}
	return nil
}

// sortsBy reports whether a query's order may depend on one of its columns that is a call.
func sortsBy(q *pg.SelectStmt, i int) bool {
	return slices.ContainsFunc(q.SortClause, func(key *pg.Node) bool {
		name := lastName(key.GetSortBy().Node.GetColumnRef().GetFields())
		return name == "" || name == q.TargetList[i].GetResTarget().Name || name == "nextval" || name == "coalesce" || effects.MakesUUID(name) || effects.IsWallClock(name)
	})
}

// keepColumn takes the values that the client has seen in a column.
func (in *insertion) keepColumn(i int) {
	sources := in.sources(i)
	first := slices.IndexFunc(sources, func(s *source) bool { return s != nil })
	if first < 0 {
		return
	}
	s := sources[first]
	values, loose := in.reply.of(origin{table: in.stmt.Relation, place: in.columns[i].place})
	conditional := slices.ContainsFunc(sources, func(s *source) bool { return s != nil && s.conditional })
	doubtful := conditional || in.mayUpdateInstead(in.columns[i].Name)
	switch {
	case in.spreads:
		in.showsUnkept = in.showsUnkept || len(values) > 0
		return
	case len(values) == 0 && conditional,
		slices.ContainsFunc(sources, func(other *source) bool { return other != nil && !other.like(s) }):
		return
	case len(values) == 0:
		if values, doubtful = in.drawnBefore(i, s), false; values == nil {
			in.unshown = append(in.unshown, i)
			return
		}
	case (in.query == nil || s.inFrom) && len(values) != len(sources), // then nothing tells which row has had which
		loose && len(values) > 1 && (doubtful || slices.Contains(sources, nil) || !in.sort(s, values)), // or that
		!in.showsItsSource(i):
		in.showsUnkept = true
		return
	case doubtful && !in.mayKeepDoubtful():
		return
	case in.query == nil:
		var generated []value
		for row, v := range values {
			if sources[row] != nil {
				generated = append(generated, v)
			}
		}
		values = generated
	}
	in.keepOrDraw(i, s, sources, values, !doubtful)
}

// keepOrDraw takes the values of those of a column's sources that there are, which are all like s, or nil.
func (in *insertion) keepOrDraw(i int, s *source, sources []*source, values []value, last bool) {
	s.timeType = in.table.TimeType(in.columns[i].place)
	if texts := in.keep(s, values, last); texts != nil {
		in.fill(i, sources, texts)
	} else if in.query == nil && len(s.sequences) == 1 {
		in.sure = append(in.sure, s.sequences[0])
	}
}

// drawnBefore is readBack for a column of the only row.
func (in *insertion) drawnBefore(i int, s *source) []value {
	if in.query != nil || len(in.rows) > 1 || s.sequences == nil || in.stmt != in.top {
		return nil
	}
	only := true
	for j := range in.columns {
		if other := in.sources(j)[0]; j != i && other != nil && other.sequences != nil {
			if only = false; overlap(other.sequences, s.sequences) {
				return nil
			}
		}
	}
	return in.readBack(s, only)
}

// mayUpdateInstead reports whether a column that is shown may be an older row's, and differ from what was proposed.
func (in *insertion) mayUpdateInstead(column string) bool {
	conflict := in.stmt.OnConflictClause
	return conflict.GetAction() == pg.OnConflictAction_ONCONFLICT_UPDATE &&
		(column == "" || !slices.ContainsFunc(conflict.Infer.GetIndexElems(), func(key *pg.Node) bool { return key.GetIndexElem().Name == column }))
}

// showsItsSource reports whether a column's shown value is the one that was proposed, or else nothing has used that one.
func (in *insertion) showsItsSource(i int) bool {
	name, conflict := in.columns[i].Name, in.stmt.OnConflictClause
	switch {
	case name == "":
		return conflict == nil && !in.table.Triggered()
	case in.table.MayReplace(name), slices.ContainsFunc(conflict.GetTargetList(), func(set *pg.Node) bool { return set.GetResTarget().Name == name }):
		return false
	case !in.mayUpdateInstead(name):
		return true
	}
	for ref := range find[*pg.ColumnRef](conflict) {
		used := lastName(ref.Fields[1:])
		computed := slices.Contains(in.table.Generated, effects.Column{Name: used, Computed: true})
		if lastName(ref.Fields[:1]) == "excluded" && (used == name || in.table.Place(used) < 0 || computed) {
			return false
		}
	}
	return !in.table.Triggered()
}

func (in *insertion) fill(i int, sources []*source, texts []string) {
	if s := sources[0]; s != nil && s.inFrom { // where its other uses get it too
		in.replace(s.call, cast(literal(texts[0]), s.typeName()))
		return
	}
	in.fills = true
	if s := sources[0]; in.query != nil {
		kept := inTurn(texts, s.typeName())
		if s.call != nil {
			in.replace(s.call, null())
		}
		if s.conditional {
			kept = coalesce(in.rows[0][i], kept)
		}
		in.rows[0][i] = kept
		return
	}
	for row, s := range sources {
		switch {
		case s == nil:
			continue
		case s.call == nil:
			in.rows[row][i] = literal(texts[0])
		default:
			in.replace(s.call, cast(literal(texts[0]), s.typeName()))
		}
		texts = texts[1:]
	}
}

// fillDefaults writes out a column's default, such as one that reads the clock, for keepTime to find.
func (in *insertion) fillDefaults(i int, sql string) {
	expression := parseExpression(sql)
	for _, row := range in.rows {
		if row[i].GetSetToDefault() != nil {
			row[i], in.fills = clone(expression), true
		}
	}
}

// defaults counts the rows that leave a column to its default.
func (in *insertion) defaults(i int) (n int) {
	for _, row := range in.rows {
		if row[i].GetSetToDefault() != nil {
			n++
		}
	}
	return n
}

// store puts the rows into the statement, without the added columns that have got no value.
func (in *insertion) store() {
	n, positional := in.stmt, in.positional()
	for i := len(in.columns) - 1; i >= in.given; i-- {
		if in.defaults(i) == len(in.rows) && (!positional || i == len(in.columns)-1) {
			in.columns = slices.Delete(in.columns, i, i+1)
			for r := range in.rows {
				in.rows[r] = slices.Delete(in.rows[r], i, i+1)
			}
		}
	}
	for i := in.given; i < len(in.columns) && !positional; i++ {
		n.Cols = append(n.Cols, pg.MakeResTargetNodeWithName(in.columns[i].Name, 0))
	}
	if len(in.kept) > 0 { // it has succeeded before, so this lets no value of the client's through
		n.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	}
	from := &pg.SelectStmt{LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, Op: pg.SetOperation_SETOP_NONE}
	for _, row := range in.rows {
		if in.query == nil {
			from.ValuesLists = append(from.ValuesLists, pg.MakeListNode(row))
		} else {
			in.selectFromQuery(from, row)
		}
	}
	n.SelectStmt, in.changed = &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: from}}, true
}

// selectFromQuery wraps the client's query. Its bare constants and parameters move out, since only there do they take the types of the table's columns.
func (in *insertion) selectFromQuery(outer *pg.SelectStmt, row []*pg.Node) {
	// A grouping set can turn even a constant into NULL.
	moves := !slices.ContainsFunc(in.query.GroupClause, func(key *pg.Node) bool { return key.GetGroupingSet() != nil })
	for i, target := range plainTargets(in.query) {
		if moves && (target.GetAConst() != nil || target.GetParamRef() != nil) {
			row[i], target.Node = &pg.Node{Node: target.Node}, null().Node
		}
	}
	alias := &pg.Alias{Aliasname: "given"}
	for i, expression := range row {
		if outer.TargetList = append(outer.TargetList, pg.MakeResTargetNodeWithVal(expression, 0)); i < in.given {
			alias.Colnames = append(alias.Colnames, queryColumn(i))
		}
	}
	outer.FromClause = []*pg.Node{{Node: &pg.Node_RangeSubselect{RangeSubselect: &pg.RangeSubselect{Subquery: in.stmt.SelectStmt, Alias: alias}}}}
}

// leaveRest lists just the columns that take no default. To the analysis one DEFAULT, or no list, may mean all of them.
func (in *insertion) leaveRest() {
	if in.stmt.SelectStmt == nil {
		return
	}
	in.stmt.Cols = nil
	for i, c := range in.columns {
		if c.Name != "" && in.defaults(i) == 0 {
			in.stmt.Cols = append(in.stmt.Cols, pg.MakeResTargetNodeWithName(c.Name, 0))
		}
	}
	for _, cell := range slices.Concat(in.rows...) {
		if cell.GetSetToDefault() != nil {
			cell.Node = null().Node
		}
	}
}
