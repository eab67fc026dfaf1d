package query

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// Define runs a statement that changes the catalog, and returns its command tag.
// It raises 0A000 for any other kind of statement.
func (c *Context) Define(n *pg.Node) (tag string) {
	var run func()
	switch n := n.Node.(type) {
	case *pg.Node_CreateStmt:
		tag, run = "CREATE TABLE", func() { c.createTable(n.CreateStmt) }
	case *pg.Node_CreateSeqStmt:
		tag, run = "CREATE SEQUENCE", func() {
			if name, ok := c.claimName(n.CreateSeqStmt.Sequence, n.CreateSeqStmt.IfNotExists); ok {
				c.createSequence(name, value.Int8, 0, n.CreateSeqStmt.Options)
			}
		}
	case *pg.Node_IndexStmt:
		tag, run = "CREATE INDEX", func() { c.createIndex(n.IndexStmt) }
	case *pg.Node_AlterTableStmt:
		tag, run = "ALTER TABLE", func() { c.alterTable(n.AlterTableStmt) }
	case *pg.Node_TruncateStmt:
		tag, run = "TRUNCATE TABLE", func() { c.truncate(n.TruncateStmt) }
	case *pg.Node_DropStmt:
		kind := strings.TrimPrefix(n.DropStmt.RemoveType.String(), "OBJECT_")
		tag, run = "DROP "+kind, func() { c.drop(n.DropStmt, strings.ToLower(kind)) }
	}
	if run == nil {
		RefuseNode(n)
	}
	c.RequireWritable(tag)
	c.Txn.Snapshot()
	defer c.Txn.EndStatement()
	run()
	return tag
}

// Table finds a table as it is now.
func (c *Context) Table(v *pg.RangeVar) *store.Relation {
	r := c.Txn.Latest(relationName(v))
	if r == nil {
		raiseNoRelation(v.Relname)
	} else if r.Sequence != nil {
		sqlerr.Raise("42809", `"%s" is not a table`, r.Name)
	}
	return r
}

// LockTable is Table once the table's name is locked.
func (c *Context) LockTable(v *pg.RangeVar, mode store.Mode) *store.Relation {
	if !c.Txn.LockName(v.Relname, mode) {
		sqlerr.Raise("55P03", `could not obtain lock on relation "%s"`, v.Relname)
	}
	return c.Table(v)
}

func (c *Context) skipping(code, format string, args ...any) {
	c.Notify("NOTICE", code, fmt.Sprintf(format, args...)+", skipping")
}

// indexOwner finds the table that has an index of that name.
func (c *Context) indexOwner(name string) *store.Relation {
	for _, r := range c.Txn.Relations() {
		if slices.ContainsFunc(r.Indexes, func(index store.Index) bool { return index.Name == name }) {
			return r
		}
	}
	return nil
}

// nameTaken locks a name that is free, so that it stays so.
func (c *Context) nameTaken(name string) bool {
	taken := func() bool { return c.Txn.Latest(name) != nil || c.indexOwner(name) != nil }
	if taken() {
		return true
	}
	c.Txn.LockName(name, 0)
	return taken()
}

// claimName locks the name of a new relation, and reports whether to go on and create it.
func (c *Context) claimName(v *pg.RangeVar, ifNotExists bool) (string, bool) {
	sqlerr.RefuseIf(v.Relpersistence != "p", "temporary or unlogged relations")
	name := relationName(v)
	if !c.nameTaken(name) {
		return name, true
	}
	if !ifNotExists {
		sqlerr.Raise("42P07", `relation "%s" already exists`, name)
	}
	c.skipping("42P07", `relation "%s" already exists`, name)
	return name, false
}

// freshName joins words into a name, and numbers it if it is taken.
func freshName(taken func(string) bool, words ...string) string {
	name := strings.Join(words, "_")
	for stem, i := name, 1; taken(name); i++ {
		name = fmt.Sprint(stem, i)
	}
	return name
}

func (c *Context) createTable(n *pg.CreateStmt) {
	sqlerr.RefuseIf(n.InhRelations != nil || n.Partspec != nil || n.OfTypename != nil, "inheritance or partitions")
	name, ok := c.claimName(n.Relation, n.IfNotExists)
	if !ok {
		return
	}
	def := &store.Definition{OID: c.Txn.NewOID(), Name: name}
	var later []func() // a constraint may name columns that follow it
	for _, element := range n.TableElts {
		if constraint := element.GetConstraint(); constraint != nil {
			later = append(later, func() { c.addConstraint(def, constraint, "") })
		} else if column := element.GetColumnDef(); column != nil {
			later = append(later, c.addColumn(def, column))
		} else {
			RefuseNode(element)
		}
	}
	for _, add := range later {
		add()
	}
	c.rewrite(nil, def)
}

// rewrite replaces a table by one with another definition, and copies its rows
// across. Every change of a table is made this way, so each constraint and
// index is enforced by the same code as on INSERT.
func (c *Context) rewrite(old *store.Relation, def *store.Definition) {
	if old != nil {
		c.Txn.RequireUnchanged(old) // the copies will be this transaction's own, and so in its snapshot
	}
	compiler, f := c.standalone()
	compiler.stored = true
	t := compiler.newTarget(&store.Relation{Definition: *def})
	defaults := compiler.withDefaults(t, make([]*expr, len(def.Columns)))
	def.Advances = compiler.advances
	t.Relation = c.Txn.Define(*def, old)
	if old != nil {
		c.Txn.ScanLatest(old, func(row store.Tuple) bool {
			c.Txn.CheckInterrupt()
			t.write(f, store.Tuple{}, append(slices.Clip(row.Values), evalAll(f, defaults[len(row.Values):])...))
			return true
		})
	}
}

func editable(r *store.Relation) *store.Definition {
	def := r.Definition
	def.Columns, def.Indexes, def.Checks = slices.Clone(def.Columns), slices.Clone(def.Indexes), slices.Clone(def.Checks)
	return &def
}

func (c *Context) alterTable(n *pg.AlterTableStmt) {
	sqlerr.RefuseIf(n.Objtype != pg.ObjectType_OBJECT_TABLE, "this form of ALTER")
	if n.MissingOk && c.Txn.Latest(relationName(n.Relation)) == nil {
		c.skipping("00000", `relation "%s" does not exist`, n.Relation.Relname)
		return
	}
	old := c.LockTable(n.Relation, 0)
	def := editable(old)
	for _, item := range n.Cmds { // as in PostgreSQL, whatever is dropped goes first
		if command := item.GetAlterTableCmd(); command.Subtype == pg.AlterTableType_AT_DropConstraint {
			c.dropConstraint(def, command.Name, command.MissingOk)
		}
	}
	for _, item := range n.Cmds {
		switch command := item.GetAlterTableCmd(); command.Subtype {
		case pg.AlterTableType_AT_DropConstraint:
		case pg.AlterTableType_AT_AddColumn:
			if column := command.Def.GetColumnDef(); command.MissingOk && hasColumn(def, column.Colname) {
				c.skipping("42701", `column "%s" of relation "%s" already exists`, column.Colname, def.Name)
			} else {
				c.addColumn(def, column)()
			}
		case pg.AlterTableType_AT_AddConstraint:
			c.addConstraint(def, command.Def.GetConstraint(), "")
		default:
			panic(sqlerr.Unsupported("any ALTER TABLE but ADD COLUMN, ADD CONSTRAINT and DROP CONSTRAINT"))
		}
	}
	c.rewrite(old, def)
}

func (c *Context) createIndex(n *pg.IndexStmt) {
	sqlerr.RefuseIf(n.WhereClause != nil || n.NullsNotDistinct || n.AccessMethod != "btree" && n.AccessMethod != "hash", "this kind of index")
	old := c.LockTable(n.Relation, 0)
	if n.Idxname != "" {
		if _, ok := c.claimName(pg.MakeSimpleRangeVar(n.Idxname, 0), n.IfNotExists); !ok {
			return
		}
	}
	def := editable(old)
	c.addIndex(def, store.Index{Name: n.Idxname, Unique: n.Unique}, indexedNames(n.IndexParams), "idx")
	c.rewrite(old, def)
}

func indexedNames(elements []*pg.Node) (list []string) {
	for _, n := range elements {
		sqlerr.RefuseIf(n.GetIndexElem().Name == "", "indexes on expressions")
		list = append(list, n.GetIndexElem().Name)
	}
	return list
}

// ownedSequences lists the sequences of a table's serial and identity columns.
func (c *Context) ownedSequences(table *store.Relation) []*store.Relation {
	return slices.DeleteFunc(c.Txn.Relations(), func(r *store.Relation) bool { return r.Sequence == nil || r.Sequence.Owner != table.OID })
}

func (c *Context) truncate(n *pg.TruncateStmt) {
	for _, item := range n.Relations {
		table := c.LockTable(item.GetRangeVar(), 0)
		c.Txn.Define(table.Definition, table)
		for _, sequence := range c.ownedSequences(table) {
			if n.RestartSeqs {
				c.Txn.Define(sequence.Definition, sequence)
			}
		}
	}
}

func (c *Context) drop(n *pg.DropStmt, kind string) {
	sqlerr.RefuseIf(kind != "table" && kind != "sequence" && kind != "index", "DROP of this kind of object")
	for _, object := range n.Objects {
		path := append([]string{""}, names(object.GetList().Items)...)
		v := &pg.RangeVar{Schemaname: path[len(path)-2], Relname: path[len(path)-1]}
		c.Txn.LockName(relationName(v), 0)
		r, owner := c.Txn.Latest(v.Relname), c.indexOwner(v.Relname)
		switch {
		case r == nil && owner == nil && n.MissingOk:
			c.skipping("00000", `%s "%s" does not exist`, kind, v.Relname)
		case r == nil && owner == nil && kind == "index":
			sqlerr.Raise("42704", `index "%s" does not exist`, v.Relname)
		case r == nil && owner == nil:
			sqlerr.Raise("42P01", `%s "%s" does not exist`, kind, v.Relname)
		case (owner != nil) != (kind == "index") || r != nil && (r.Sequence != nil) != (kind == "sequence"):
			sqlerr.Raise("42809", `"%s" is not a %s`, v.Relname, kind)
		case owner != nil:
			owner = c.LockTable(&pg.RangeVar{Relname: owner.Name}, 0)
			def := editable(owner)
			def.Indexes = slices.DeleteFunc(def.Indexes, func(index store.Index) bool {
				if index.Name == v.Relname && (index.Primary || index.Constraint) {
					sqlerr.Raise("2BP01", "cannot drop index %s because a constraint on table %s requires it", index.Name, def.Name)
				}
				return index.Name == v.Relname
			})
			c.rewrite(owner, def)
		case slices.ContainsFunc(c.Txn.Relations(), func(table *store.Relation) bool { return slices.Contains(table.Advances, r.OID) }):
			sqlerr.Raise("2BP01", "cannot drop sequence %s because other objects depend on it", r.Name)
		default:
			for _, each := range append(c.ownedSequences(r), r) {
				c.Txn.Drop(each)
			}
		}
	}
}
