package pgservices

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/shared/control"
)

// rolesQuery answers a batch of logins; readRoles names its columns. MemberOf
// has the role itself and every role above it, as "+role" in pg_hba.conf sees
// them. A connection limit of -2 marks a database that is half dropped.
// Names come from pg_authid: pg_get_userbyid reads a cache, which may be ahead of the query's snapshot.
// The server's isolation level is part of a Profile because proxies ask a backend for that only once.
// A default that is set and reset leaves no row, so the last column hashes the
// LSNs of the catalog's pages. Vacuum may cut those off the table, but not off the index.
// Each "offset 0" keeps the planner from a hash join, which would hash every role for each login.
const rolesQuery = `select r.oid is not null, (r.rolcanlogin and (r.rolconnlimit <> 0 or r.rolsuper)) is true,  r.rolsuper is true,
  (r.rolvaliduntil < now()) is true, ` + passwordLife + `, coalesce(r.rolpassword, ''),
  array(with recursive above(oid) as (
      select r.oid union select m.roleid from above, lateral (select roleid from pg_auth_members where member = above.oid offset 0) m)
    select a.rolname::text from above, lateral (select rolname from pg_authid where oid = above.oid offset 0) a),
  d.oid is not null,
  (d.datallowconn and d.datconnlimit <> -2 and (d.datconnlimit <> 0 or r.rolsuper)
    and has_database_privilege(r.oid, d.oid, 'connect')) is true,
  case when r.rolsuper then 0 else greatest(r.rolconnlimit, 0) end, case when r.rolsuper then 0 else greatest(d.datconnlimit, 0) end,
  coalesce(r.oid, 0), coalesce(d.oid, 0), coalesce(nullif(r.rolname, login.usename::name), '')::text,
  ` + loginTrigger + ` is true, coalesce(d.xmin, '0'), coalesce(pg_encoding_to_char(d.encoding), '')::text,
  array(select unnest(setconfig) ` + ownDefaults + ` order by setrole <> 0, setdatabase <> 0),
  (select coalesce(sum(s.xmin::text::int8), 0)::int8 ` + ownDefaults + `),
  coalesce(nullif(current_setting('default_transaction_isolation'), 'read committed'), ''), pg_conf_load_time(), ` + moment + `,
  (select coalesce(hashtextextended(string_agg(encode(substr(pg_temp.raw_page(file, page), 1, 8), 'hex'), '' order by file, page), 0), 0)
   from unnest('{pg_db_role_setting, pg_db_role_setting_databaseid_rol_index}'::text[]) file,
     generate_series(0, pg_relation_size(file::regclass) / current_setting('block_size')::int - 1) page)
from unnest($1::text[], $2::text[], $3::oid[]) with ordinality login(usename, datname, role, n)
  left join lateral (select * from pg_authid where oid = login.role or login.role = 0 and rolname = login.usename::name offset 0) r on true
  left join lateral (select xmin, * from pg_database where datname = login.datname::name offset 0) d on true
order by n`

const (
	ownDefaults  = `from pg_db_role_setting s where setrole in (0, r.oid) and setdatabase in (0, d.oid)`
	loginTrigger = `d.dathasloginevt`
)

// The function behind the last column lasts as long as its connection, whose commits
// wait for nobody. Where pageinspect is missing, which the audit reports, it shows no page.
// The message tells listeners' claims that this commit is no direct connection's. Any owner but
// the bootstrap superuser would get a row in pg_shdepend, which bars the replay of a write that read the catalog.
const (
	declarePages = `set synchronous_commit = off; set local session_replication_role = replica; ` + flushQuery + `;
select set_config('role', rolname, true) from pg_authid where oid = 10 and rolsuper;
create function pg_temp.raw_page(text, int8) returns bytea strict language `
	realPages = `c as '$libdir/pageinspect', 'get_raw_page_1_9'`
	noPages   = `sql as 'select null::bytea'`
)

// roleReader is what a connection keeps between lookups.
type roleReader struct {
	query    string
	edits    int64 // what the latest lookup read of the pages
	settings serverSettings
	loaded   time.Time // when the server last read its files, before settings were read
	lulls    lulls
	kept     keptRoles
}

func readerOf(ctx context.Context, pooled *pgx.Conn) (*roleReader, error) {
	const key = "roles"
	conn := pooled.PgConn()
	if reader, has := conn.CustomData()[key].(*roleReader); has {
		return reader, nil
	}
	reader := &roleReader{query: rolesQuery}
	err := conn.Exec(ctx, declarePages+realPages).Close()
	if sqlState(err) == undefinedFile {
		err = conn.Exec(ctx, declarePages+noPages).Close()
	}
	if err == nil {
		err = pooled.QueryRow(ctx, "select pg_conf_load_time()").Scan(&reader.loaded)
	}
	if err == nil {
		reader.settings, err = readServerSettings(ctx, pooled)
	}
	if err != nil {
		conn.Close(ctx) // it may have the function all the same
		return nil, err
	}
	if _, hasTriggers := reader.settings["event_triggers"]; !hasTriggers {
		reader.query = strings.Replace(rolesQuery, loginTrigger, "false", 1)
	}
	conn.CustomData()[key] = reader
	return reader, nil
}

// Roles implements server.Database.
func (s *Services) Roles(ctx context.Context, logins []control.Login) (roles []control.Role, err error) {
	if len(logins) == 0 {
		return nil, nil
	}
	err = s.roles.AcquireFunc(ctx, func(pooled *pgxpool.Conn) error {
		reader, err := readerOf(ctx, pooled.Conn())
		if err != nil {
			return err
		}
		if roles, err = reader.kept.recall(ctx, pooled.Conn(), logins); roles != nil || err != nil {
			return err
		}
		defer func(edits int64) {
			if reader.edits != edits && slices.ContainsFunc(logins, func(l control.Login) bool { return l.RoleOID != 0 }) {
				s.noteChange(&reader.lulls)
			}
		}(reader.edits)
		// A query reads the pages after it has taken its snapshot, so the reading
		// from before comes from the previous one. A second try brings that up to date.
		for range 2 {
			if roles, err = reader.readRoles(ctx, pooled.Conn(), logins); err != nil || roles[0].Outset.Edits.After == roles[0].Outset.Edits.Before {
				break
			}
		}
		return err
	})
	return roles, err
}

func (reader *roleReader) readRoles(ctx context.Context, conn *pgx.Conn, logins []control.Login) ([]control.Role, error) {
	users, databases, oids := make([]string, len(logins)), make([]string, len(logins)), make([]uint32, len(logins))
	for i, login := range logins {
		users[i], databases[i], oids[i] = login.User, login.Database, login.RoleOID
	}
	var loaded time.Time
	var moment string
	rows, _ := conn.Query(ctx, reader.query, users, databases, oids) // the rows carry the error
	all, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (r found, err error) {
		o := &r.Outset
		o.Edits.Before = reader.edits
		err = row.Scan(&r.Exists, &r.CanLogin, &r.Superuser, &r.Expired, &r.life, &r.Password, &r.MemberOf, &r.DatabaseExists, &r.CanConnect, &r.Limits.Role, &r.Limits.Database,
			&o.RoleOID, &o.DatabaseOID, &o.Renamed, &o.LoginTrigger, &o.Version, &r.encoding, &r.assignments, &o.Rows,
			&r.isolation, &loaded, &moment, &o.Edits.After)
		return r, err
	})
	if err != nil {
		return nil, err
	}
	if reader.edits = all[0].Outset.Edits.After; !loaded.Equal(reader.loaded) {
		settings, err := readServerSettings(ctx, conn)
		if err != nil {
			return nil, err
		}
		reader.settings, reader.loaded = settings, loaded
	}
	roles := make([]control.Role, len(all))
	reader.kept.begin(moment)
	for i := range all {
		roles[i] = reader.settings.complete(&all[i])
		reader.kept.keep(logins[i], roles[i], all[i].life)
	}
	return roles, nil
}
