package pgservices

import (
	"strconv"
	"strings"

	"holdfast/internal/shared/probe"
)

// These commands install and remove probe.ClockSchema. A database has it wherever it has the event trigger.

var spellClock = strings.NewReplacer("SCHEMA", probe.ClockSchema, "SETTING", probe.ClockSetting, "MARK", probe.StampMark, "SECRET_FILE", secretFile, "SECRET_LENGTH", strconv.Itoa(secretLength)).Replace

var (
	// lentBody gives what follows a proof that holds, or else NULL. Any role can set the path and the setting, so it never fails.
	// The second digest is that of a proxy of the release before, whose LendClock counts on an error for a proof that is not taken.
	lentBody = spellClock(`select lent from current_setting('SETTING', true) proof, substr(proof, 65) lent where case when lent <> '' then exists (
    select from unnest(array[concat(' clock ', pg_backend_pid(), ' ', encode(timestamptz_send(now()), 'hex')),
        case when split_part(lent, 'MARK', 3) = '' then concat(' time ', pg_backend_pid()) end]) scope,
      pg_read_file('SECRET_FILE', 0, SECRET_LENGTH, true) secret
    where length(secret) = SECRET_LENGTH and left(proof, 64) = encode(sha256(convert_to(secret || scope || ' ' || lent, 'SQL_ASCII')), 'hex')) end`)

	// clockState takes that, and tells whether all of the schema is there, and whether any of it is.
	clockState = spellClock(`(select count(*) = 5 and bool_or(prosrc = $2) from pg_proc
    where proname in ('lent', 'now', 'transaction_timestamp', 'clock_timestamp', 'statement_timestamp') and pronamespace = to_regnamespace('SCHEMA')),
  to_regnamespace('SCHEMA') is not null`)

	dropClock = spellClock(`drop schema if exists SCHEMA cascade;`)

	// Default privileges may have let a role create there, or have kept some from the functions.
	createClock = spellClock(`set local allow_system_table_mods = on; create schema SCHEMA;
create function SCHEMA.lent() returns text language sql stable security definer set search_path = pg_catalog, pg_temp as $$` + lentBody + `$$;
create function SCHEMA.now() returns timestamptz language sql stable set search_path = pg_catalog, pg_temp as $$
  select coalesce(split_part(SCHEMA.lent(), 'MARK', 1)::timestamptz, now()) $$;
create function SCHEMA.transaction_timestamp() returns timestamptz language sql stable as 'select SCHEMA.now()';
` + createStamp("clock_timestamp", "volatile") + createStamp("statement_timestamp", "stable") + `
do $$ declare role regrole; begin
  for role in select grantee from (select proacl, proowner from pg_proc where pronamespace = 'SCHEMA'::regnamespace
      union all select nspacl, nspowner from pg_namespace where nspname = 'SCHEMA') objects, aclexplode(proacl) where grantee not in (0, proowner) loop
    execute format('revoke all on all functions in schema SCHEMA from %s; revoke all on schema SCHEMA from %1$s', role);
  end loop;
end $$;
revoke all on schema SCHEMA from public; grant usage on schema SCHEMA to public; grant execute on all functions in schema SCHEMA to public;`)
)

// createStamp makes a function that gives the real time unless a stamp is lent.
// A first run that skipped the call has shown some other value, so it fails for one that the clock cannot have given the transaction.
func createStamp(name, volatility string) string {
	return `create function SCHEMA.` + name + `() returns timestamptz language sql ` + volatility + ` set search_path = pg_catalog, pg_temp as $$
  select case when coalesce(stamp, '') = '' then ` + name + `()
    when (case when pg_trigger_depth() = 1 and stamp::timestamptz between SCHEMA.now() and clock_timestamp() then 'now()' else 'the_kept_time()' end)::regprocedure is not null then stamp::timestamptz end
  from split_part(SCHEMA.lent(), 'MARK', 2) stamp $$;`
}
