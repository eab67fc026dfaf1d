package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
)

// rolesQuery lists the columns in the order of control.Role's fields. MemberOf
// has the role itself and every role above it, as "+role" in pg_hba.conf sees
// them. A connection limit of -2 marks a database that is half dropped.
// The xmin in Profile tells defaults that were changed and changed back from ones that never were.
const rolesQuery = `select r.oid is not null, (r.rolcanlogin and (r.rolconnlimit <> 0 or r.rolsuper)) is true,  r.rolsuper is true,
  (r.rolvaliduntil < now()) is true, coalesce(r.rolpassword, ''),
  array(with recursive above(oid) as (
      select r.oid union select m.roleid from pg_auth_members m join above on m.member = above.oid)
    select pg_get_userbyid(oid)::text from above where oid is not null),
  d.oid is not null,
  (d.datallowconn and d.datconnlimit <> -2 and (d.datconnlimit <> 0 or r.rolsuper)
    and has_database_privilege(r.oid, d.oid, 'connect')) is true,
  concat_ws('/', r.oid, r.rolsuper, d.oid,
    (select hashtextextended(string_agg(concat(s.xmin, s), '' order by setdatabase, setrole), 0)
     from pg_db_role_setting s where setrole in (0, r.oid) and setdatabase in (0, d.oid)))
from unnest($1::text[], $2::text[]) with ordinality login(usename, datname, n)
  left join pg_authid r on r.rolname = login.usename::name
  left join pg_database d on d.datname = login.datname::name
order by n`

// Roles implements control.Database.
func (s *Services) Roles(ctx context.Context, logins []control.Login) ([]control.Role, error) {
	users, databases := make([]string, len(logins)), make([]string, len(logins))
	for i, login := range logins {
		users[i], databases[i] = login.User, login.Database
	}
	rows, _ := s.general.Query(ctx, rolesQuery, users, databases) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (r control.Role, err error) {
		err = row.Scan(&r.Exists, &r.CanLogin, &r.Superuser, &r.Expired, &r.Password, &r.MemberOf, &r.DatabaseExists, &r.CanConnect, &r.Profile)
		return r, err
	})
}
