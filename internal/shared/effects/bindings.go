package effects

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// Schemas, roles, enum labels and the like have no units, but they too decide what a statement's words mean. They
// share one unit, on which no analysis rests. A change to it is an edit all the same, so a statement
// that is prepared afterwards takes no older copy, in which a constant may be a role's OID.

const bindingsUnit = nodeID(ofBody)

// defaultPrivileges is the OID of their binding, which only DDL depends on.
const defaultPrivileges = 826

// binding is what such an object is called, and how it bears on who may use a schema.
type binding struct {
	OID    uint32 `json:"o"`
	Name   uint32 `json:"n"` // a hash
	Rights uint32 `json:"r,omitempty"`
	Schema string `json:"s,omitempty"` // its name, if it is one
	// Within is the schema of one that is found by the search path, where it hides its namesakes.
	Within string `json:"w,omitempty"`
	// Called is true of an operator that runs a user's function. Only DDL can use it without resting on that function.
	Called bool `json:"c,omitempty"`
}

// bindingsQuery leaves out temporary schemas. What a text search configuration or dictionary does counts as part of its name.
// PostgreSQL's own share one row, default privileges another, and casts, operator classes and conversions a third.
const bindingsQuery = `select oid, nspname::text, concat(nspowner, nspacl), true, null::text, false from pg_namespace where oid >= 2200 and nspname !~ '^pg_(toast_)?temp_'
 union all ` + otherBindings

const otherBindings = `select a.oid, rolname, concat(rolsuper, rolinherit, rolbypassrls, a.oid = (select datdba from pg_database where datname = current_database()), memberships), false, null, false
  from pg_authid a left join (select member, sum(hash_record_extended((roleid, xmin), 0)) from pg_auth_members group by 1) m (oid, memberships) using (oid)
 union all select oid, name, null, false, null, false from (select oid, enumlabel from pg_enum
  union all select oid, spcname from pg_tablespace
  union all select 'pg_ts_config'::regclass, md5(concat((select sum(hash_record_extended((mapcfg, maptokentype, mapseqno, mapdict), 0)) from pg_ts_config_map where mapcfg < 16384), ' ',
   (select sum(hash_record_extended((dictname, dictnamespace, dictinitoption), 0)) from pg_ts_dict where oid < 16384), ' ',
   (select sum(hash_record_extended((oid, cfgname, cfgnamespace), 0)) from pg_ts_config where oid < 16384)))::name
  union all select 'pg_default_acl'::regclass, sum(hash_record_extended((oid, xmin), 0))::text::name from pg_default_acl
  union all select 'pg_cast'::regclass, sum(hash_record_extended((oid, xmin), 0))::text::name from (
   select oid, xmin from pg_cast where oid >= 16384 union all select oid, xmin from pg_opclass where oid >= 16384
   union all select oid, xmin from pg_amop where oid >= 16384 union all select oid, xmin from pg_amproc where oid >= 16384
   union all select oid, xmin from pg_conversion where oid >= 16384) versions
  union all select oid, lanname from pg_language where lanispl) plain (oid, name)
 union all select o.oid, concat(schema, ' ', name), null, false, nspname, called from (select oid, collnamespace, collname::text, false from pg_collation where oid >= 16384
  union all select oid, cfgnamespace, concat(cfgname, ' ', (select sum(hash_record_extended((maptokentype, mapseqno, mapdict), 0)) from pg_ts_config_map where mapcfg = c.oid)), false from pg_ts_config c where oid >= 16384
  union all select oid, dictnamespace, concat(dictname, ' ', dictinitoption), false from pg_ts_dict where oid >= 16384
  union all select oid, oprnamespace, oprname, oprcode::oid not between 1 and 16383 from pg_operator where oid >= 16384) o (oid, schema, name, called)
  join pg_namespace n on n.oid = schema where nspname !~ '^pg_temp_'`

func (l *loader) binding(r row) {
	u := l.units[bindingsUnit]
	if u == nil {
		u = l.newUnit(bindingsUnit, "")
	}
	b := binding{OID: r.oid(0), Name: uint32(xxh3.Hash(r[1])), Within: r.text(4), Called: r.flag(5)}
	if r[2] != nil {
		b.Rights = uint32(xxh3.Hash(r[2]))
	}
	if r.flag(3) {
		b.Schema = r.text(1)
	}
	u.Bindings = append(u.Bindings, b)
}

func (b binding) isRole() bool { return b.Rights != 0 && b.Schema == "" }

// roleNames sums up which role has which name.
func (u *unit) roleNames() (sum uint64) {
	for _, b := range u.Bindings {
		if b.isRole() {
			sum += xxh3.HashSeed(binary.BigEndian.AppendUint32(nil, b.OID), uint64(b.Name))
		}
	}
	return sum
}

// RoleNames returns a value that the stores of all databases share if they agree on the names of roles. It is zero until those have been read.
func (s *Store) RoleNames() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bindings := s.get(bindingsUnit); bindings != nil {
		return bindings.roles
	}
	return 0
}

// FormerNames is a set of names that roles have had, as bindings hash them.
type FormerNames []uint32

// Has takes a name in the database's encoding.
func (f FormerNames) Has(name string) bool { return slices.Contains(f, uint32(xxh3.HashString(name))) }

// RolesRenamedSince returns the names that roles had in an earlier catalog, and no longer have.
func (a *Analyzer) RolesRenamedSince(earlier *Analyzer) (former FormerNames) {
	was, is := earlier.catalog.unit(bindingsUnit), a.catalog.unit(bindingsUnit)
	if was == nil || is == nil || was == is {
		return nil
	}
	for _, old := range was.Bindings {
		i, stays := slices.BinarySearchFunc(is.Bindings, old.OID, func(b binding, oid uint32) int { return cmp.Compare(b.OID, oid) })
		if stays && old.isRole() && is.Bindings[i].isRole() && is.Bindings[i].Name != old.Name {
			former = append(former, old.Name)
		}
	}
	return former
}
