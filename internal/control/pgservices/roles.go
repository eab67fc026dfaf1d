package pgservices

import (
	"context"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/control"
)

// rolesQuery lists the columns in the order of control.Role's fields. MemberOf
// has the role itself and every role above it, as "+role" in pg_hba.conf sees
// them. A connection limit of -2 marks a database that is half dropped.
// The xmin in Profile tells defaults that were changed and changed back from ones that never were.
// The server's isolation level is in it because proxies ask a backend for that only once.
// A default that is set and reset leaves no row, so the last column hashes the
// LSNs of the catalog's pages. Vacuum may cut those off the table, but not off the index.
const rolesQuery = `select r.oid is not null, (r.rolcanlogin and (r.rolconnlimit <> 0 or r.rolsuper)) is true,  r.rolsuper is true,
  (r.rolvaliduntil < now()) is true, coalesce(r.rolpassword, ''),
  array(with recursive above(oid) as (
      select r.oid union select m.roleid from pg_auth_members m join above on m.member = above.oid)
    select pg_get_userbyid(oid)::text from above where oid is not null),
  d.oid is not null,
  (d.datallowconn and d.datconnlimit <> -2 and (d.datconnlimit <> 0 or r.rolsuper)
    and has_database_privilege(r.oid, d.oid, 'connect')) is true,
  concat_ws('/', r.oid, r.rolsuper, d.oid, nullif(current_setting('default_transaction_isolation'), 'read committed'),
    (select hashtextextended(string_agg(concat(s.xmin, s), '' order by setdatabase, setrole), 0)
     from pg_db_role_setting s where setrole in (0, r.oid) and setdatabase in (0, d.oid))),
  (select coalesce(hashtextextended(string_agg(encode(substr(pg_temp.raw_page(file, page), 1, 8), 'hex'), '' order by file, page), 0), 0)
   from unnest('{pg_db_role_setting, pg_db_role_setting_databaseid_rol_index}'::text[]) file,
     generate_series(0, pg_relation_size(file::regclass) / current_setting('block_size')::int - 1) page)
from unnest($1::text[], $2::text[]) with ordinality login(usename, datname, n)
  left join pg_authid r on r.rolname = login.usename::name
  left join pg_database d on d.datname = login.datname::name
order by n`

// The function behind that column lasts as long as its connection, whose commits
// wait for nobody. Where pageinspect is missing, which the audit reports, it shows no page.
const (
	declarePages = `set synchronous_commit = off; set local session_replication_role = replica;
create function pg_temp.raw_page(text, int8) returns bytea strict language `
	realPages = `c as '$libdir/pageinspect', 'get_raw_page_1_9'`
	noPages   = `sql as 'select null::bytea'`
)

// lastEdits is the key under which a connection keeps what its latest lookup read of the pages.
const lastEdits = "edits"

// Roles implements control.Database.
func (s *Services) Roles(ctx context.Context, logins []control.Login) (roles []control.Role, err error) {
	if len(logins) == 0 {
		return nil, nil
	}
	err = s.roles.AcquireFunc(ctx, func(pooled *pgxpool.Conn) error {
		conn := pooled.Conn().PgConn()
		if _, declared := conn.CustomData()[lastEdits]; !declared {
			err := conn.Exec(ctx, declarePages+realPages).Close()
			if sqlState(err) == undefinedFile {
				err = conn.Exec(ctx, declarePages+noPages).Close()
			}
			if err != nil {
				conn.Close(ctx) // it may have the function all the same
				return err
			}
			conn.CustomData()[lastEdits] = int64(0)
		}
		// A query reads the pages after it has taken its snapshot, so the reading
		// from before comes from the previous one. A second try brings that up to date.
		for range 2 {
			before := conn.CustomData()[lastEdits].(int64)
			if roles, err = readRoles(ctx, pooled, logins, before); err != nil {
				return err
			}
			if conn.CustomData()[lastEdits] = roles[0].Edits.After; roles[0].Edits.After == before {
				break
			}
		}
		return nil
	})
	return roles, err
}

func readRoles(ctx context.Context, conn *pgxpool.Conn, logins []control.Login, editsBefore int64) ([]control.Role, error) {
	users, databases := make([]string, len(logins)), make([]string, len(logins))
	for i, login := range logins {
		users[i], databases[i] = login.User, login.Database
	}
	rows, _ := conn.Query(ctx, rolesQuery, users, databases) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (r control.Role, err error) {
		r.Edits.Before = editsBefore
		err = row.Scan(&r.Exists, &r.CanLogin, &r.Superuser, &r.Expired, &r.Password, &r.MemberOf, &r.DatabaseExists, &r.CanConnect,
			&r.Profile, &r.Edits.After)
		return r, err
	})
}
