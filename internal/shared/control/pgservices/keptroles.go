package pgservices

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
)

// A lookup depends on its snapshot, the server's files and the clock. While those stand, a query that takes a
// fifth of the time shows that the last answer is still right. See journal/login-cost.md.

// moment differs once any transaction has ended, after a reload, and each second.
const moment = `concat_ws(' ', pg_current_snapshot(), date_part('epoch', pg_conf_load_time()), floor(date_part('epoch', now())))`

// The right to connect is read from a cache, which hears of a commit only after snapshots show it. So it is read again.
const momentQuery = `select ` + moment + `, array(
  select has_database_privilege(nullif(role, 0), nullif(db, 0), 'connect') is true from unnest($1::oid[], $2::oid[]) login(role, db))`

const mostKeptRoles = 1024

// keptRoles is the answers of one moment. Those for unknown users are kept too, or the time taken would show who exists.
type keptRoles struct {
	moment string
	lasted bool // it was also the moment of the lookup before, so it is worth asking whether it still is
	roles  map[control.Login]control.Role
}

// begin comes before the answers of a lookup at that moment.
func (k *keptRoles) begin(moment string) {
	if k.lasted = moment == k.moment; !k.lasted || len(k.roles) >= mostKeptRoles {
		k.moment, k.roles = moment, map[control.Login]control.Role{}
	}
}

// keep takes a client's lookup, unless its password expires about now. A backend's must read the catalog's pages anew.
func (k *keptRoles) keep(login control.Login, role control.Role, life *int64) {
	if edits := role.Outset.Edits; login.RoleOID == 0 && edits.Before == edits.After && (life == nil || *life > 1 || role.Expired) {
		k.roles[login] = role
	}
}

// recall returns nil unless it has every answer, and they all still hold.
func (k *keptRoles) recall(ctx context.Context, conn *pgx.Conn, logins []control.Login) ([]control.Role, error) {
	if !k.lasted {
		return nil, nil
	}
	var roles []control.Role
	var roleOIDs, databaseOIDs []uint32
	for _, login := range logins {
		role, has := k.roles[login]
		if !has {
			return nil, nil
		}
		roles, roleOIDs, databaseOIDs = append(roles, role), append(roleOIDs, role.Outset.RoleOID), append(databaseOIDs, role.Outset.DatabaseOID)
	}
	var now string
	var rights []bool
	err := conn.QueryRow(ctx, momentQuery, roleOIDs, databaseOIDs).Scan(&now, &rights)
	if err != nil || now != k.moment || !slices.EqualFunc(roles, rights, func(r control.Role, right bool) bool { return r.CanConnect == right }) {
		return nil, err
	}
	return roles, nil
}
