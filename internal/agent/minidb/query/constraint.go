package query

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
)

func hasConstraint(def *store.Definition, name string) bool {
	return slices.ContainsFunc(def.Checks, func(check store.Check) bool { return check.Name == name }) ||
		slices.ContainsFunc(def.Indexes, func(index store.Index) bool { return index.Name == name && (index.Primary || index.Constraint) })
}

// checkName is the name that PostgreSQL gives a check, by which it can be dropped.
func checkName(def *store.Definition, condition *pg.Node) string {
	var columns []string
	eachMessage(condition, func(m protoreflect.Message) {
		if ref, ok := m.Interface().(*pg.ColumnRef); ok {
			columns = append(columns, ref.Fields[len(ref.Fields)-1].GetString_().GetSval())
		}
	})
	taken := func(name string) bool { return hasConstraint(def, name) }
	if columns = slices.Compact(columns); len(columns) == 1 {
		return freshName(taken, def.Name, columns[0], "check")
	}
	return freshName(taken, def.Name, "check")
}

func (c *Context) dropConstraint(def *store.Definition, name string, missingOK bool) {
	const missing = `constraint "%s" of relation "%s" does not exist`
	switch {
	case hasConstraint(def, name):
		def.Checks = slices.DeleteFunc(def.Checks, func(check store.Check) bool { return check.Name == name })
		def.Indexes = slices.DeleteFunc(def.Indexes, func(index store.Index) bool { return index.Name == name && (index.Primary || index.Constraint) })
	case missingOK:
		c.skipping("00000", missing, name, def.Name)
	default:
		sqlerr.Raise("42704", missing, name, def.Name)
	}
}
