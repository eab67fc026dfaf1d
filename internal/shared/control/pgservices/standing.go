package pgservices

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/login"
)

// standingQuery does without pg_has_role, to which a superuser is a member of every role. PostgreSQL 15 lacks the two options.
const standingQuery = `with recursive above(oid, granted) as (select $1::oid, true union
  select roleid, granted and not to_jsonb(m) @> '{"inherit_option": false, "set_option": false}' from pg_auth_members m join above on member = above.oid),
groups as (select rolname::text, granted from above join pg_authid using (oid) where rolname = any($2::name[]))
select rolname::text, case when rolvaliduntil < now() then '' else coalesce(rolpassword, '') end,
  array(select rolname from groups), array(select rolname from groups where granted)
from pg_authid where oid = $1`

// Standing is login.Door's. It works on a standby too.
func (s *Services) Standing(ctx context.Context, role uint32) (now login.Standing, err error) {
	err = s.general.QueryRow(ctx, standingQuery, role, login.CertifiedGroups).Scan(&now.Name, &now.Verifier, &now.Groups, &now.Granted)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return now, err
}

// RoleOf is login.Door's.
func (s *Services) RoleOf(ctx context.Context, pid uint32) (role uint32, err error) {
	err = s.general.QueryRow(ctx, "select usesysid from pg_stat_get_activity($1)", pid).Scan(&role)
	return role, err
}
