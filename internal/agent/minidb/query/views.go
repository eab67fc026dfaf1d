package query

import (
	"strings"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// The OIDs that PostgreSQL gives to these.
const (
	catalogSchema = 11
	publicSchema  = 2200
	pgClass       = 1259
)

// view is a small table of pg_catalog, computed when it is read.
type view struct {
	columns string // "name type, name type"
	rows    func(*Context) [][]value.Value
}

// nothing is the rows of a view of things that this database cannot have.
func nothing(*Context) [][]value.Value { return nil }

var views = map[string]*view{
	"pg_class": {"oid oid, relname name, relkind char, relnamespace oid", func(c *Context) (rows [][]value.Value) {
		for _, r := range c.Txn.Relations() {
			kind := "r"
			if r.Sequence != nil {
				kind = "S"
			}
			rows = append(rows, arguments{value.Int(int64(r.OID)), value.String(r.Name), value.String(kind), value.Int(publicSchema)})
		}
		return rows
	}},
	"pg_stat_activity": {"pid int4, usename name, datname name, application_name text, state text, backend_type text", func(c *Context) (rows [][]value.Value) {
		for _, a := range c.activity() {
			rows = append(rows, arguments{value.Int(int64(a.PID)), value.String(a.User), value.String(a.Database),
				value.String(a.Application), value.String(a.State), value.String("client backend")})
		}
		return rows
	}},
	"pg_locks": {"locktype text, pid int4, granted bool", func(c *Context) (rows [][]value.Value) {
		owners := lent[[]control.Owner](c, probe.OwnersSetting)
		for _, l := range c.Store.Locks() {
			rows = append(rows, arguments{value.String(l.Kind), value.Int(int64(shownPID(owners, l.Session))), value.Boolean(l.Granted)})
		}
		return rows
	}},
	"pg_depend": {"refclassid oid, objid oid, refobjid oid", func(c *Context) (rows [][]value.Value) {
		for _, r := range c.Txn.Relations() {
			if r.Sequence != nil && r.Sequence.Owner != 0 {
				rows = append(rows, arguments{value.Int(pgClass), value.Int(int64(r.OID)), value.Int(int64(r.Sequence.Owner))})
			}
		}
		return rows
	}},
	"pg_namespace": {"oid oid, nspname name", func(*Context) [][]value.Value {
		return []arguments{{value.Int(catalogSchema), value.String("pg_catalog")}, {value.Int(publicSchema), value.String("public")}}
	}},
	"pg_type": {"oid oid, typname name, typarray oid, typnamespace oid", func(*Context) (rows [][]value.Value) {
		for name, t := range value.Names() {
			rows = append(rows, arguments{value.Int(int64(t)), value.String(name), value.Int(int64(t.Array())), value.Int(catalogSchema)})
		}
		return rows
	}},
	"pg_cursors": {"name text, is_holdable bool", nothing},
}

func (v *view) asSource(name string) *source {
	s := &source{name: name, scan: func(f *frame, visit visitor) bool { return visitRows(v.rows(f.Context), visit) }}
	for column := range strings.SplitSeq(v.columns, ", ") {
		name, t, _ := strings.Cut(column, " ")
		s.columns = append(s.columns, Column{Name: name, Type: value.Named(t), Modifier: value.NoModifier})
	}
	return s
}

func refuseSystemTable(name string) { sqlerr.RefuseIf(strings.HasPrefix(name, "pg_"), name) }
