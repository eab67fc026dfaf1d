package query

import (
	"cmp"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

var serialTypes = map[string]value.Type{
	"smallserial": value.Int2, "serial2": value.Int2, "serial": value.Int4, "serial4": value.Int4, "bigserial": value.Int8, "serial8": value.Int8,
}

func hasColumn(def *store.Definition, name string) bool {
	return slices.ContainsFunc(def.Columns, func(c store.Column) bool { return c.Name == name })
}

// addColumn adds a column, and returns the function that adds its constraints.
func (c *Context) addColumn(def *store.Definition, n *pg.ColumnDef) func() {
	if hasColumn(def, n.Colname) {
		sqlerr.Raise("42701", `column "%s" specified more than once`, n.Colname)
	}
	sqlerr.RefuseIf(n.CollClause != nil, "collations")
	column := store.Column{Name: n.Colname, Type: serialTypes[builtinName(n.TypeName.Names)], Modifier: value.NoModifier}
	if column.Type != 0 {
		c.number(def, &column, nil)
	} else {
		column.Type, column.Modifier = TypeOf(n.TypeName)
	}
	def.Columns = append(def.Columns, column)
	return func() {
		for _, constraint := range n.Constraints {
			c.addConstraint(def, constraint.GetConstraint(), n.Colname)
		}
	}
}

// number gives a column a sequence of its own as its default.
func (c *Context) number(def *store.Definition, column *store.Column, options []*pg.Node) {
	name := freshName(c.nameTaken, def.Name, column.Name, "seq")
	c.createSequence(name, column.Type, def.OID, options)
	next := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("nextval")}, []*pg.Node{pg.MakeAConstStrNode(QuoteIdentifier(name), 0)}, 0)
	column.NotNull, column.Default = true, encode(next)
}

func (c *Context) createSequence(name string, t value.Type, owner uint32, options []*pg.Node) {
	if !t.IsInteger() {
		sqlerr.Raise("22023", "identity column type must be smallint, integer, or bigint")
	}
	s := &store.Sequence{Increment: 1, Min: 1, Max: math.MaxInt64 >> (64 - 8*t.Size()), Owner: owner}
	start, cache := int64(math.MinInt64), int64(1)
	for _, item := range options {
		option := item.GetDefElem()
		field := map[string]*int64{"start": &start, "increment": &s.Increment, "minvalue": &s.Min, "maxvalue": &s.Max, "cache": &cache}[option.Defname]
		sqlerr.RefuseIf(field == nil, "the sequence option "+option.Defname)
		if large := option.Arg.GetFloat(); large != nil {
			*field = value.Int8.Parse(nil, large.Fval).N
		} else if option.Arg != nil {
			*field = int64(option.Arg.GetInteger().GetIval())
		}
	}
	sqlerr.RefuseIf(s.Increment < 0 || s.Max < 0, "descending or negative sequences")
	if s.Start = start; start == math.MinInt64 {
		s.Start = s.Min
	}
	if s.Increment == 0 || s.Start < s.Min || s.Start > s.Max {
		sqlerr.Raise("22023", "a sequence must start within its bounds, and its increment must not be zero")
	}
	c.Txn.Define(store.Definition{OID: c.Txn.NewOID(), Name: name, Sequence: s}, nil)
}

// addConstraint adds a constraint of the named column, or of the table if the name is empty.
func (c *Context) addConstraint(def *store.Definition, n *pg.Constraint, columnName string) {
	sqlerr.RefuseIf(n.Deferrable || n.SkipValidation || n.NullsNotDistinct || n.Indexname != "", "this form of constraint")
	keys, column := names(n.Keys), &store.Column{}
	if columnName != "" {
		keys, column = []string{columnName}, &def.Columns[columnNumber(def, columnName)]
	}
	switch n.Contype {
	case pg.ConstrType_CONSTR_NULL:
	case pg.ConstrType_CONSTR_NOTNULL:
		column.NotNull = true
	case pg.ConstrType_CONSTR_DEFAULT:
		column.Default = encode(n.RawExpr)
	case pg.ConstrType_CONSTR_IDENTITY:
		c.number(def, column, n.Options)
		column.Always = n.GeneratedWhen == "a"
	case pg.ConstrType_CONSTR_CHECK:
		if hasConstraint(def, n.Conname) {
			sqlerr.Raise("42710", `constraint "%s" for relation "%s" already exists`, n.Conname, def.Name)
		}
		def.Checks = append(def.Checks, store.Check{Name: cmp.Or(n.Conname, checkName(def, n.RawExpr)), Condition: encode(n.RawExpr)})
	case pg.ConstrType_CONSTR_UNIQUE:
		c.addIndex(def, store.Index{Name: n.Conname, Unique: true, Constraint: true}, keys, "key")
	case pg.ConstrType_CONSTR_PRIMARY:
		if slices.ContainsFunc(def.Indexes, func(index store.Index) bool { return index.Primary }) {
			sqlerr.Raise("42P16", `multiple primary keys for table "%s" are not allowed`, def.Name)
		}
		c.addIndex(def, store.Index{Name: n.Conname, Unique: true, Primary: true}, keys, "pkey")
		for _, i := range columnNumbers(def, keys) {
			def.Columns[i].NotNull = true
		}
	default:
		panic(sqlerr.Unsupported("foreign keys, exclusion or deferrable constraints, or generated columns"))
	}
}

// addIndex adds an index on the named columns. If it has no name, it gets one that ends with suffix.
func (c *Context) addIndex(def *store.Definition, index store.Index, columns []string, suffix string) {
	taken := func(name string) bool {
		named := func(other store.Index) bool { return other.Name == name }
		if old := c.Txn.Latest(def.Name); old != nil && slices.ContainsFunc(old.Indexes, named) {
			return slices.ContainsFunc(def.Indexes, named) // this statement may have dropped it
		}
		return c.nameTaken(name) || slices.ContainsFunc(def.Indexes, named)
	}
	if index.Name == "" && index.Primary {
		index.Name = freshName(taken, def.Name, suffix)
	} else if index.Name == "" {
		index.Name = freshName(taken, slices.Concat([]string{def.Name}, columns, []string{suffix})...)
	} else if taken(index.Name) {
		sqlerr.Raise("42P07", `relation "%s" already exists`, index.Name)
	}
	if (index.Primary || index.Constraint) && hasConstraint(def, index.Name) {
		sqlerr.Raise("42710", `constraint "%s" for relation "%s" already exists`, index.Name, def.Name)
	}
	index.Columns = columnNumbers(def, columns)
	def.Indexes = append(def.Indexes, index)
}
