package sessions

// setting is a parameter with the values that sessions give it.
type setting struct {
	name   string
	values []string
}

// topic is one way in which two sessions can differ. A program takes a few, so that its sessions meet often.
type topic struct {
	settings []setting
	// leaves are expressions of type text that show the difference.
	leaves []string
	// statements show it in other ways.
	statements []string
	// changes are an administrator's statements that alter what the leaves give.
	changes []string
}

var (
	role = setting{"role", []string{"red", "blue", "none"}}
	path = setting{"search_path", []string{"one", "two", "two,one", "one,pg_catalog", `"$user",one`, "nowhere,two"}}
	zone = setting{"timezone", []string{"UTC", "Asia/Tokyo", "America/Lima"}}
	// site is a custom setting that the server's configuration always has.
	site = setting{"app.site", []string{"north", "south"}}
)

var topics = []topic{
	{
		settings: []setting{zone, {"timezone_abbreviations", []string{"Default", "Australia"}}},
		leaves: []string{
			"extract(epoch from '2020-01-02 03:04'::timestamptz)::text",
			"extract(epoch from timestamptz '2020-01-02 03:04 EST')::text",
			"extract(epoch from lower('[2020-01-02,2020-02-03)'::tstzrange))::text",
			"extract(epoch from ('{2020-01-02}'::timestamptz[])[1])::text",
			"extract(epoch from ('(1,2020-01-02)'::lib.pair).at)::text",
			"(to_timestamp(1577934240) < '2020-01-02 03:05')::text",
			"extract(timezone from '03:04'::timetz)::text",
			"to_char(to_timestamp(0), 'HH24')",
			"extract(epoch from make_timestamp(2020, 1, 2, 3, 4, 5)::timestamptz)::text",
			"current_setting('TimeZone')",
		},
	},
	{
		settings: []setting{{"datestyle", []string{"ISO,MDY", "ISO,DMY", "German,DMY", "SQL,MDY"}}, {"intervalstyle", []string{"postgres", "sql_standard", "iso_8601"}}},
		leaves: []string{
			"extract(month from '01/02/2020'::date)::text",
			"extract(month from cast('01/13/2020' as timestamp))::text",
			"(make_date(2020, 1, 15) < '01/02/2020')::text",
			"extract(epoch from interval '-1 2:03:04')::text",
			"make_date(2020, 1, 2)::text",
			"make_interval(1, 2, 3)::text",
			"extract(month from '01/02/2020'::text::date)::text",
		},
	},
	{
		settings: []setting{
			{"array_nulls", []string{"on", "off"}}, {"transform_null_equals", []string{"on", "off"}},
			{"standard_conforming_strings", []string{"on", "off"}},
		},
		leaves: []string{"(('{NULL}'::text[])[1] is null)::text", "coalesce((1 = null)::text, 'unknown')", `length('a\\b')::text`},
	},
	{
		settings: []setting{
			{"extra_float_digits", []string{"1", "-3"}}, {"bytea_output", []string{"hex", "escape"}},
			{"quote_all_identifiers", []string{"on", "off"}}, {"default_text_search_config", []string{"pg_catalog.english", "pg_catalog.simple"}},
		},
		leaves: []string{"(1 / 3::float8)::text", "'ab'::bytea::text", "quote_ident('a')", "format('%I', 'a')", "to_tsvector('the cats')::text", "concat(pi())"},
	},
	{
		settings: []setting{path},
		leaves: []string{
			"who()", "told()", "(select min(v::text) from t)", "(1 === 1)", "pg_typeof(null::kind)::text", "'1.25'::kind::text",
			"('t'::regclass = 'one.t'::regclass)::text", "(to_regclass('t') = 'one.t'::regclass)::text", "'one.t'::regclass::text",
			"current_schema::text", "current_schemas(false)::text", "to_tsvector('words', 'the cats')::text", "('low'::level < 'high')::text",
			"to_json(null::t is null)::text", "json_populate_record(null::t, '{}')::text", "initcap('ab')",
		},
		statements: []string{
			"select * from t order by id", "select {k}::kind", "insert into t (id, v) values ({k}, '1.25') returning *", "select t from t where id < {k} order by id",
		},
		changes: []string{
			"alter type {schema}.level rename value 'low' to 'low{n}'; alter type {schema}.level add value 'low'",
			"alter text search configuration {schema}.words alter mapping for asciiword with german_stem",
			"drop domain {schema}.kind cascade; create domain {schema}.kind as numeric(9, 3)",
			"alter domain {schema}.kind add check (lib.tell('{n}')) not valid",
			"drop operator {schema}.=== (int, int)",
			"create or replace function {schema}.who() returns text language sql {volatility} as $$select 'who {n}'$$",
			"drop function {schema}.who()",
			"create or replace function {schema}.initcap(text) returns text language sql {volatility} as $$select 'initcap {n}'$$",
			"update {schema}.t set v = '{n}'",
			"alter table {schema}.t add column c{n} int",
			"alter table {schema}.t alter v type varchar(20)",
			"alter table {schema}.t rename to t{n}; create table {schema}.t as select 1 id, 'new {n}' v; grant all on {schema}.t to public",
			"alter schema one rename to three; alter schema two rename to one; alter schema three rename to two",
			"revoke usage on schema {schema} from public; grant usage on schema {schema} to {role}",
			"grant usage on schema {schema} to public",
		},
	},
	{
		settings: []setting{role, role, {"row_security", []string{"on", "on", "off"}}},
		leaves: []string{
			"current_user::text", "session_user::text", "current_setting('role')", "current_setting('session_authorization')", "current_schema::text", "who()",
			"lib.secret()", "lib.secret()", "lib.hidden()", "vault.open()", "(select min(v) from vault.t)", "(select min(v) from lib.private)",
			"(select string_agg(v, ',' order by v) from lib.guarded)", "pg_has_role('red', 'usage')::text",
			"has_table_privilege('lib.private', 'select')::text", "row_security_active('lib.guarded')::text", "'1'::vault.kind::text",
		},
		changes: []string{
			"grant execute on function lib.secret, lib.hidden to {role}", "revoke execute on function lib.secret, lib.hidden from {role}",
			"grant select on lib.private to {role}", "revoke select on lib.private from {role}",
			"grant usage on schema vault to {role}", "revoke usage on schema vault from {role}",
			"grant keepers to {role}", "revoke keepers from {role}", "grant keepers to {role}", "revoke keepers from {role}",
			"alter role {role} bypassrls", "alter role {role} nobypassrls", "alter role {role} superuser", "alter role {role} nosuperuser",
			"alter table lib.guarded owner to {role}", "alter policy keepers on lib.guarded to {role}",
			"alter table lib.guarded disable row level security", "alter table lib.guarded enable row level security",
		},
	},
	{
		settings: []setting{{"app.tenant", []string{"red", "blue", ""}}, site, {"application_name", []string{"web", "jobs"}}, {"work_mem", []string{"5MB", "6MB"}}},
		leaves: []string{
			"nullif(current_setting('app.tenant', true), '')", "coalesce(current_setting('app.tenant', true), 'unset')", "current_setting('app.tenant')",
			"(select string_agg(v, ',' order by v) from lib.tenants)", "current_setting('application_name')", "current_setting('work_mem')", "current_setting('app.site')",
			"(select setting from pg_settings where name = 'work_mem')",
		},
		changes: []string{"update lib.tenants set v = v || '{n}'"},
	},
	{
		settings: []setting{
			{"client_encoding", []string{"UTF8", "LATIN1"}}, {"default_transaction_read_only", []string{"off", "off", "on"}},
			{"default_transaction_isolation", []string{"serializable", "read committed"}},
		},
		leaves:     []string{"length('é')::text", "chr(233)", "pg_client_encoding()::text", "current_setting('transaction_isolation')"},
		statements: []string{`select length('é') "é"`},
	},
	{
		settings: []setting{
			{"plpgsql.variable_conflict", []string{"error", "use_variable", "use_column"}}, {"plpgsql.check_asserts", []string{"on", "off"}},
			{"plpgsql.print_strict_params", []string{"on", "off"}}, {"client_min_messages", []string{"notice", "warning"}},
			{"plan_cache_mode", []string{"auto", "force_generic_plan", "force_custom_plan"}}, {"session_replication_role", []string{"origin", "replica"}},
		},
		leaves: []string{"lib.conflict()", "lib.asserts()", "lib.no_row(1)", "lib.tell('told')::text"},
	},
}

// descriptions ask about the connection itself, which stored code may not (docs/pids.md).
// They compute their columns, since those of a rewritten view name no table (docs/compatibility.md).
var descriptions = []string{
	"select concat_ws(', ', name, statement, parameter_types, from_sql) from pg_prepared_statements order by 1",
	"select concat(name) from pg_cursors where name <> '' order by 1",
	"select concat_ws(', ', usename, datname, application_name, state) from pg_stat_activity where pid = pg_backend_pid()",
	"select user, session_user, current_role, current_catalog, current_schemas(false)",
	"select concat_ws(', ', name, setting) from pg_settings where name in ('TimeZone', 'DateStyle', 'search_path', 'work_mem') order by 1",
	"select current_setting('transaction_isolation'), current_setting('transaction_read_only')",
	"select 'is_superuser=' || current_setting('is_superuser')",
	"select nextval('lib.ids')", "select currval('lib.ids')", "select lastval()",
	"show timezone", "show search_path", "show role", "show session_authorization", "show datestyle",
}

var mistakes = []string{"select 1 / 0", "select nothing", "select from", "set timezone = 'Nowhere'", "set role nobody", "execute nothing", "select lib.fail()"}

// fixtures are what the leaves refer to.
var fixtures = []string{
	"create schema lib; grant usage on schema lib to public; create type lib.pair as (n int, at timestamptz); create sequence lib.ids; grant all on lib.ids to public",
	"create function lib.tell(v text) returns bool language plpgsql as $$begin raise notice 'it is %', v; return true; end$$",
	"create function lib.fail() returns text language plpgsql as $$begin perform set_config('timezone', 'Asia/Dubai', false); raise 'failed'; end$$",
	"create function lib.assign(name text, v text) returns text language plpgsql as $$begin return set_config(name, v, false); end$$",
}

// optional fixtures are made only for a program that mentions them.
var optional = []struct{ mention, sql string }{
	{`lib\.(secret|hidden)`, "create function lib.secret() returns text language sql {volatility} as $$select 'secret'$$; " +
		"create function lib.hidden() returns text language plpgsql {volatility} as $$begin return 'hidden'; end$$; " +
		"revoke all on function lib.secret, lib.hidden from public; grant all on function lib.secret, lib.hidden to red, keepers"},
	{`vault`, "create schema vault; grant usage on schema vault to red, keepers; create table vault.t as select 'vault' v; grant select on vault.t to public; " +
		"create domain vault.kind as int; create function vault.open() returns text language sql {volatility} as $$select 'open'$$"},
	{`lib\.private`, "create table lib.private as select 'private' v; grant select on lib.private to red, keepers"},
	{`lib\.guarded`, "create table lib.guarded as select unnest(array['red', 'blue', 'alice', 'kept']) v; grant select on lib.guarded to public; " +
		"alter table lib.guarded enable row level security; create policy own on lib.guarded using (v = current_user); " +
		"create policy keepers on lib.guarded to keepers using (v = 'kept')"},
	{`lib\.tenants`, "create table lib.tenants as select v, v tenant from unnest(array['red', 'blue']) v; grant select on lib.tenants to public; " +
		"alter table lib.tenants enable row level security; create policy own on lib.tenants using (tenant = nullif(current_setting('app.tenant', true), ''))"},
	{`lib\.conflict`, "set check_function_bodies = off; create function lib.conflict() returns text language plpgsql as " +
		"$$declare v text = 'variable'; begin return (select v from (select 'column' v) s); end$$; reset check_function_bodies"},
	{`lib\.asserts`, "create function lib.asserts() returns text language plpgsql as $$begin assert false; return 'unchecked'; end$$"},
	{`lib\.no_row`, "create function lib.no_row(n int) returns text language plpgsql as $$declare v text; begin select 'a' into strict v where n < 0; return v; end$$"},
}

// namesakes is one schema of several that have the same names.
const namesakes = "create schema {schema}; grant usage on schema {schema} to public; " +
	"create table {schema}.t (id int, v {type}); insert into {schema}.t values (1, '{n}'); grant all on {schema}.t to public; " +
	"create domain {schema}.kind as {type}; create type {schema}.level as enum ({levels}); " +
	"create function {schema}.who() returns text language sql {volatility} as $$select '{schema}'$$; " +
	"create function {schema}.told() returns text language plpgsql {volatility} as $$begin return '{schema}'; end$$; " +
	"create function {schema}.same(int, int) returns text language sql immutable as $$select '{schema}'$$; " +
	"create operator {schema}.=== (leftarg = int, rightarg = int, function = {schema}.same); " +
	"create text search configuration {schema}.words (copy = {language})"
