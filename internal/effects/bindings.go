package effects

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// Schemas, roles, enum labels and the like have no units, but they too decide what a statement's words mean. They
// share one unit, on which no analysis rests. A change to it is an edit all the same, so a statement
// that is prepared afterwards takes no older copy, in which a constant may be a role's OID.

const bindingsUnit = nodeID(ofBody)

// binding is what such an object is called, and how it bears on who may use a schema.
type binding struct {
	OID    uint32 `json:"o"`
	Name   uint32 `json:"n"` // a hash
	Rights uint32 `json:"r,omitempty"`
	Schema string `json:"s,omitempty"` // its name, if it is one
}

// bindingsQuery leaves out temporary schemas.
const bindingsQuery = `select oid, nspname::text, concat(nspowner, nspacl), true from pg_namespace where oid >= 2200 and nspname !~ '^pg_(toast_)?temp_'
 union all select a.oid, rolname, concat(rolsuper, rolinherit, a.oid = (select datdba from pg_database where datname = current_database()), memberships), false
  from pg_authid a left join (select member, sum(hash_record_extended((roleid, xmin), 0)) from pg_auth_members group by 1) m (oid, memberships) using (oid)
 union all select oid, enumlabel, null, false from pg_enum
 union all select oid, spcname, null, false from pg_tablespace
 union all select oid, concat(collnamespace, ' ', collname), null, false from pg_collation where oid >= 16384
 union all select oid, concat(cfgnamespace, ' ', cfgname), null, false from pg_ts_config where oid >= 16384
 union all select oid, concat(dictnamespace, ' ', dictname), null, false from pg_ts_dict where oid >= 16384`

func (l *loader) binding(r row) {
	u := l.units[bindingsUnit]
	if u == nil {
		u = l.newUnit(bindingsUnit, "")
	}
	b := binding{OID: r.oid(0), Name: uint32(xxh3.Hash(r[1]))}
	if r[2] != nil {
		b.Rights = uint32(xxh3.Hash(r[2]))
	}
	if r.flag(3) {
		b.Schema = r.text(1)
	}
	u.Bindings = append(u.Bindings, b)
}

// rebinding is how the bindings of two catalogs differ.
type rebinding struct {
	renamed   bool
	regranted bool     // someone may have gained or lost the use of a schema
	added     []string // schemas
}

// rebindingSince passes over changes to the schemas that do not matter.
func (c *catalog) rebindingSince(earlier *catalog, matters func(schema string) bool) (r rebinding) {
	was, is := earlier.unit(bindingsUnit), c.unit(bindingsUnit)
	if was == is || was == nil || is == nil || was.Bindings == nil {
		return r
	}
	for _, b := range is.Bindings {
		i, found := slices.BinarySearchFunc(was.Bindings, b.OID, func(b binding, oid uint32) int { return cmp.Compare(b.OID, oid) })
		switch {
		case !found && b.Schema != "":
			r.added = append(r.added, b.Schema)
		case !found, was.Bindings[i] == b:
		case b.Schema != "" && !matters(b.Schema) && !matters(was.Bindings[i].Schema):
		case was.Bindings[i].Name != b.Name:
			r.renamed = true
		default:
			r.regranted = true
		}
	}
	return r
}
