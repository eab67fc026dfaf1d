package pgservices

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/login"
)

// standingQuery does without pg_has_role, to which a superuser is a member of every role.
const standingQuery = `select rolname::text, case when rolvaliduntil < now() then '' else coalesce(rolpassword, '') end,
  array(with recursive above(oid) as (select r.oid union select roleid from pg_auth_members join above on member = above.oid)
    select g.rolname::text from above join pg_authid g using (oid) where g.rolname = any($2::name[]))
from pg_authid r where oid = $1`

// Standing is login.Door's. It works on a standby too.
func (s *Services) Standing(ctx context.Context, role uint32) (now login.Standing, err error) {
	err = s.general.QueryRow(ctx, standingQuery, role, login.CertifiedGroups).Scan(&now.Name, &now.Verifier, &now.Groups)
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
