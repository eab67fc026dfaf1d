package effects

import (
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// A search path skips the schemas that its role may not use. That bounds a sight whose path is not known.

// accessQuery gives, for each schema, the roles that have been given its use, with 0 for PUBLIC. For each role it gives those that it may
// become, with 0 for any. Role 6171 stands for the database's owner, and 6181 and 6182 may use every schema.
const accessQuery = `select oid, concat_ws(' ', nspowner, (select string_agg(grantee::text, ' ' order by grantee) from aclexplode(nspacl) where privilege_type = 'USAGE'))
  from pg_namespace where oid >= 2200 and nspname !~ '^pg_'
 union all select a.oid, concat_ws(' ', case when rolsuper or a.oid in (6181, 6182) then 0 end,
   case when a.oid = (select datdba from pg_database where datname = current_database()) then 6171 end, parents)
  from pg_authid a left join (select member, string_agg(roleid::text, ' ' order by roleid) from pg_auth_members group by 1) m (oid, parents) using (oid)`

func (l *loader) access(r row) {
	u := l.units[bindingsUnit]
	if u.Typing == nil {
		u.Typing = &typing{Access: map[uint32][]uint32{}}
	}
	for oid := range strings.FieldsSeq(r.text(1)) {
		u.Typing.Access[r.oid(0)] = append(u.Typing.Access[r.oid(0)], parseOID(oid))
	}
}

// LoggedIn returns a word with which those for Along may begin, to tell the role that the session has logged in as.
func LoggedIn(role uint32) string { return loginMark + strconv.FormatUint(uint64(role), 10) }

const loginMark = "\x01"

// loginOf is the reverse, or zero.
func loginOf(along string) uint32 {
	first, _, _ := strings.Cut(along, " ")
	if role, is := strings.CutPrefix(first, loginMark); is {
		return parseOID(role)
	}
	return 0
}

// Anywhere is a word for Along that stands for every schema.
const Anywhere = sqltext.Hole

// mayBecome notes that code may run as a role. Zero, or one that is not known, stands for all.
func (c *catalog) mayBecome(role uint32) {
	v := c.sight
	if _, known := c.binding(role); !known {
		role = 0
	}
	if !v.roles[role] {
		v.roles[role] = true
		for _, parent := range c.unit(bindingsUnit).typing().Access[role] {
			c.mayBecome(parent)
		}
	}
}

// mayUse reports whether a role of the sight's may use a schema.
func (c *catalog) mayUse(schema string) bool {
	v, u := c.sight, c.unit(bindingsUnit)
	if v.roles[0] || u == nil || !IsASCII(schema) {
		return true
	}
	if v.users == nil {
		v.users = map[string][]uint32{}
		for _, b := range u.Bindings {
			if b.Schema != "" {
				v.users[b.Schema] = u.typing().Access[b.OID]
			}
		}
	}
	may := v.users[schema] == nil || slices.ContainsFunc(v.users[schema], func(role uint32) bool { return role == 0 || v.roles[role] })
	v.denied = v.denied || !may
	return may
}

// rights is among the names of each narrowed analysis. See stampSchemas.
const rights = "pg_authid"

// RestsOnRights reports whether q leaves out a schema only because its session may not use that. Nothing announces a GRANT.
func (q *Query) RestsOnRights() bool { return q.denied }
