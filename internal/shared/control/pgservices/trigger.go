package pgservices

import (
	"context"
	_ "embed"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/probe"
)

// The function is in pg_catalog, and it and the triggers are members of the extension plpgsql, which initdb has made.
// So pg_dump and pg_upgrade leave them out. It runs as its owner, since it reads pg_authid and changes pg_subscription.

//go:embed trigger.sql
var triggerTemplate string

var triggerBody = strings.NewReplacer(
	"LOCK_CLASS", strconv.Itoa(ddlLockClass), "MOST_WORDS", strconv.Itoa(mostWords), "WATCHER_NAME", ddlWatcherName,
	"CLOCK_SCHEMA", probe.ClockSchema, "SECRET_FILE", secretFile, "SECRET_LENGTH", strconv.Itoa(secretLength),
).Replace(triggerTemplate)

const (
	// triggerState tells whether the trigger is wanted, whether all of it is there, and whether any of it is.
	triggerState = `select coalesce(lower(current_setting('holdfast.event_trigger', true)) not in ('off', 'false', 'no', '0'), true),
  (select count(*) = 2 from pg_event_trigger join pg_proc p on p.oid = evtfoid where p.oid = to_regproc('holdfast_ddl') and prosrc = $1),
  to_regproc('holdfast_ddl') is not null`

	// The objects belong to the bootstrap superuser, so that they keep no role from being dropped. Users' event triggers do not fire for them.
	// A failover that loses this commit has the next agent repeat it.
	beginTriggerChange = `begin; set local lock_timeout = 1000; set local synchronous_commit = local; set local session_replication_role = replica;
set local holdfast.node = agent; select set_config('role', rolname, true) from pg_authid where oid = 10 and rolsuper;
lock pg_event_trigger in share row exclusive mode;`

	dropTrigger = `do $$ declare member text; begin
  for member in select type || ' ' || identity from pg_depend, pg_identify_object(classid, objid, 0) where deptype = 'e' and (classid, objid) in (
    select 'pg_proc'::regclass, to_regproc('holdfast_ddl')::oid union all select tableoid, oid from pg_event_trigger where evtfoid = to_regproc('holdfast_ddl')) loop
    execute 'alter extension plpgsql drop ' || member;
  end loop;
end $$; drop function if exists holdfast_ddl cascade;`

	// ALTER EXTENSION ADD records what default privileges have granted. Before PostgreSQL 17 that record outlives the role, and spoils dumps.
	revokeDefaults = `do $$ declare role regrole; begin
  for role in select grantee from pg_proc, aclexplode(proacl) where oid = 'pg_catalog.holdfast_ddl'::regproc and grantee not in (0, proowner) loop
    execute 'revoke all on function pg_catalog.holdfast_ddl from ' || role;
  end loop;
end $$;`
)

var createTrigger = `create function pg_catalog.holdfast_ddl() returns event_trigger language plpgsql security definer
  set search_path = pg_catalog, pg_temp set jit = off set exit_on_error = off as $body$` + triggerBody + `$body$;
` + revokeDefaults + `
alter extension plpgsql add function holdfast_ddl;
create event trigger holdfast_ddl_end on ddl_command_end execute function holdfast_ddl();
create event trigger holdfast_ddl_drop on sql_drop execute function holdfast_ddl();
alter event trigger holdfast_ddl_end enable always; alter extension plpgsql add event trigger holdfast_ddl_end;
alter event trigger holdfast_ddl_drop enable always; alter extension plpgsql add event trigger holdfast_ddl_drop`

// TendTrigger implements server.Triggered.
func (s *Services) TendTrigger(ctx context.Context, database string) error {
	return s.visitBesideLimit(ctx, database, func(conn *pgx.Conn) error {
		if sql, err := triggerChange(ctx, conn); sql == "" || err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, beginTriggerChange); err != nil {
			return err
		}
		sql, err := triggerChange(ctx, conn) // another may have made it before the lock was ours
		if err == nil {
			_, err = conn.Exec(ctx, sql+"; commit")
		}
		return err
	})
}

// triggerChange returns the commands that the database needs, if any.
func triggerChange(ctx context.Context, conn *pgx.Conn) (sql string, err error) {
	var wanted, whole, present, wholeClock, hasClock bool
	err = conn.QueryRow(ctx, triggerState+", "+clockState, triggerBody, lentBody).Scan(&wanted, &whole, &present, &wholeClock, &hasClock)
	switch {
	case wanted && !wholeClock:
		sql = dropClock + createClock
	case !wanted && hasClock:
		sql = dropClock
	}
	switch {
	case wanted && !whole:
		sql += dropTrigger + createTrigger
	case !wanted && present:
		sql += dropTrigger
	}
	return sql, err
}

// triggeredQuery has a row change with whatever may bear on a database's trigger. Templates come first, so that their copies have it.
const triggeredQuery = `select datname::text, concat(d.oid, (select string_agg(s, ' ' order by setdatabase) from pg_db_role_setting, unnest(setconfig) s
    where setrole = 0 and setdatabase in (0, d.oid) and starts_with(s, 'holdfast.event_trigger=')))
from pg_database d where datallowconn and datconnlimit <> -2 order by not datistemplate, d.oid desc`

// Databases implements server.Triggered.
func (s *Services) Databases(ctx context.Context) ([]server.ListedDatabase, error) {
	rows, _ := s.general.Query(ctx, triggeredQuery) // the rows carry the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[server.ListedDatabase])
}
