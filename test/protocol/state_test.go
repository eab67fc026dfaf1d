package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/proxy/session"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// A script's steps each name their client, as in a transcript. A step that starts with ? may say that a sequence's value was lost.
// The clients a, b and c are alice and share her backends, r is a superuser, and SERVER goes around the proxy.
var stateScripts = map[string]string{
	"domain changed on the server": `
		r: Query set role alice; create domain tenant as text; create table owned (owner tenant)
		b: Query insert into owned values ('a')
		a: Query set app.tenant = a
		a: Query insert into owned values ('a')
		SERVER: Query alter domain tenant add check (value = current_setting('app.tenant', true))
		a: Query insert into owned values ('b')`,
	"domain of a parameter": `
		a: Query create domain amount as int check (value <= nullif(current_setting('app.most', true), '')::int)
		a: Query set app.most = 5
		a: Parse - (DOMAIN) select $1 is null | Bind - - 9 | Execute - | Sync`,
	"optional local": `
		a: Query create function take(local bool) returns void language plpgsql as $$ begin execute format('set %s role clerk', case when local then 'local' end); end $$
		a: Query select take(false)
		b: Query select current_user, txid_current() > 0
		a: Query select current_user`,
	"skipped setting": `
		a: Query create function enter(v text) returns void language plpgsql as $$ begin if v is not null then perform set_config('app.skipped', v, false); end if; end $$
		a: Query select enter('a')
		b: Query select enter(null)
		b: Query select current_setting('app.skipped', true) is null
		a: Query select enter('a')
		b: Run select enter(null) | Sync
		b: Query select current_setting('app.skipped', true) is null
		a: Query select enter('a')
		b: Query begin
		b: Query select enter(null)
		b: Query select current_setting('app.skipped', true) is null; commit
		a: Query select enter('a')
		b: Query begin; select enter(null)
		b: Query rollback
		b: Query select current_setting('app.skipped', true) is null
		a: Query select enter('a')
		b: Query insert into t select 1 from enter('')
		b: Query select current_setting('app.skipped', true) is null, count(*) from t`,
	"skipped setting after a write": `
		r: Query set role alice; create table visits (id serial); create function enter(v text, local bool) returns void language plpgsql as $$ begin if v is null then elsif local then perform set_config('app.brief', v, true); else perform set_config('app.late', v, false); end if; end $$
		a: Query select enter('a', false), enter('a', true)
		b: Query begin; insert into visits default values returning id
		b: Query select enter(null, false), enter(null, true)
		b: Run select enter(null, false) | Run select enter(null, false) | Sync
		b: Query select nullif(current_setting('app.late', true), ''); commit
		b: Query select current_setting('app.late', true) is null, current_setting('app.brief', true) is null
		a: Query select enter('a', false), enter('a', true)
		c: Query begin; insert into visits default values returning id
		c: Query select enter(null, false)
		c: Query select enter('', false)
		c: Query select current_setting('app.late', true) is null; commit
		c: Query select current_setting('app.late', true) is null, current_setting('app.brief', true) is null`,
	"RESET ahead of an isolation level": `
		a: connect search_path=other,public app.tenant=mine
		a: Query set search_path = public; set app.tenant = other
		a: Query reset all; begin isolation level repeatable read
		a: Query select current_setting('search_path'), current_setting('app.tenant'), current_setting('transaction_isolation'); commit
		b: Query select txid_current() > 0, current_setting('search_path'), current_setting('app.tenant', true)
		a: Query set search_path = public; reset all; show search_path
		a: Query select current_setting('search_path'), current_setting('app.tenant')
		c: connect search_path=user
		c: Query begin; reset search_path; show search_path; commit`,
	"RESET ahead of a later request's isolation level": `
		a: connect app.tenant=mine
		a: Query set app.tenant = other
		a: Query begin
		a: Query savepoint s; reset app.tenant; show app.tenant
		a: Query release s
		a: Query set transaction isolation level serializable
		a: Query select current_setting('app.tenant'), current_setting('transaction_isolation'); rollback
		a: Query show app.tenant
		b: connect search_path=other,public
		b: Query begin
		b: Run reset all | Sync
		b: Run begin isolation level repeatable read | Sync
		b: Query select current_setting('search_path'), current_setting('transaction_isolation'); commit`,
	"skipped setting within a Query, and beside cursors": `
		r: Query set role alice; create function enter(v text) returns void language plpgsql as $$ begin if v is not null then perform set_config('app.passed', v, true); end if; end $$
		r: Query create function next_of(c refcursor, v text) returns text language plpgsql as $$ begin perform enter(v); fetch c into v; return v; end $$
		a: Query select enter('a')
		b: Query select enter(null); select current_setting('app.passed', true) is null
		a: Query select enter('a')
		c: Query begin; select enter(null)
		c: Query declare c cursor for select nullif(current_setting('app.passed', true), '') from generate_series(1, 2)
		c: Query fetch c
		c: Query select next_of('c', null); rollback`,
	"currval behind code and DDL in its Query": `
		a: Query create sequence ids; create function one() returns int language plpgsql as $$ begin return 1; end $$
		a: Query select nextval('ids')
		b: Query select nextval('ids')
		a: Query create temp table scratch (); select one(); select currval('ids')`,
	"SET that fails": `
		a: Query set app.refused = a; select txid_current() > 0
		b: Query set app.refused = 1, 2
		b: Query select current_setting('app.refused', true) is null`,
	"setting whose bound name is converted": `
		a: Query set app.theirs = a; select txid_current() > 0
		b: connect client_encoding=latin1
		b: Run select set_config($1, '1', false) <- app.année | Sync
		b: Query select current_setting('app.theirs', true) is null`,
	"view of pg_settings": `
		a: Query create view knobs as select name, setting from pg_settings
		a: Query update knobs set setting = '12345' where name = 'lock_timeout'
		b: Query show lock_timeout; select txid_current() > 0
		a: Query show lock_timeout`,
	"call that commits and fails": `
		a: Query insert into t values (1, 'app.kept'); create procedure p() language plpgsql as $$ begin perform set_config(v, '7', false) from t; commit; raise 'no'; end $$
		a: Query call p()
		a: Query select current_setting('app.kept', true)`,
	"function's literal": `
		a: Query create function midnight() returns numeric language plpgsql as $$ begin return extract(epoch from timestamptz '2026-01-01'); end $$
		b: Query set timezone = 'Asia/Tokyo'
		a: Query select midnight(), txid_current() > 0
		b: Query select midnight(), txid_current() > 0`,
	"function's row type": `
		r: Query create schema other authorization alice
		r: Query set role alice; create table other.orders as select 5::numeric(9, 0) amount; create table orders as select 5.75 amount
		r: Query create function amount() returns numeric language plpgsql as $$ declare o orders%rowtype; begin select * into o from orders; return o.amount; end $$
		a: Query set search_path = other, public
		a: Query select amount(), txid_current() > 0
		b: Query begin; insert into t values (1)
		b: Query select amount(); commit
		c: Query begin; set local search_path = other, public
		c: Query select amount(); commit`,
	"function's row type in a pinned session": `
		r: Query create schema tenant authorization alice
		r: Query set role alice; create table tenant.orders as select 5::numeric(9, 0) amount; create table orders as select 5.75 amount
		r: Query create function amount() returns numeric language plpgsql as $$ declare o orders%rowtype; begin select * into o from orders; return o.amount; end $$
		a: Query select amount(), txid_current() > 0
		b: Query select pg_advisory_lock(4711)
		b: Query set search_path = tenant, public
		b: Query select amount()
		b: Query select pg_advisory_unlock(4711)`,
	"function's type, and a second tenant": `
		r: Query create schema second authorization alice
		a: Query create table prices (n numeric(9, 0)); create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		a: Query select price(1.25), txid_current() > 0
		r: Query set role alice; create table second.prices (n numeric(9, 2))
		b: Query set search_path = second, public
		b: Query select price(1.25), txid_current() > 0`,
	"function's type, and a wider column": `
		a: Query create table prices (n numeric(9, 0)); create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		a: Query select price(1.25), txid_current() > 0
		r: Query alter table prices alter n type numeric(9, 2)
		b: Query select price(1.25), txid_current() > 0
		c: Query begin; alter table prices alter n type numeric(9, 1)
		c: Query select price(1.25); commit`,
	"function's type, and a migration under a lock": `
		a: Query create table prices (n numeric(9, 0)); create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		c: Query select price(1.25), txid_current() > 0
		b: Query select pg_advisory_lock(4712)
		b: Query alter table prices alter n type numeric(9, 2)
		b: Query select price(1.25), pg_advisory_unlock(4712)`,
	"function's type, and a wider column during a block": `
		r: Query set role alice; create table prices (id int, n numeric(9, 0)); create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		a: Query select price(1.25), txid_current() > 0
		b: Query begin; select 1
		r: Query alter table prices alter n type numeric(9, 2)
		b: Query select price(1.25); commit`,
	"function's type, and a migration of other columns": `
		r: Query set role alice; create table prices (id int, n numeric(9, 0)); create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		a: Query select price(1.25), txid_current() > 0
		b: Query begin; lock t
		b: Query create table if not exists prices (); alter table prices alter id type bigint, add note text
		b: Query select price(1.25); commit`,
	"function's settings in a pinned session": `
		r: Query create database fresh
		a: connect database=fresh
		a: Query do $$ begin perform txid_current(); end $$
		b: connect database=fresh
		b: Query select pg_advisory_lock(4714)
		b: Query set standard_conforming_strings = off
		b: Query do $$ begin end $$`,
	"function's type beneath a definer, and after a swap": `
		r: Query create schema bob authorization bob; create table bob.prices (n numeric(9, 0)); create table prices (n numeric(9, 2))
		r: Query create function price() returns numeric language plpgsql as $$ declare v prices.n%type := 1.25; begin perform txid_current(); return v; end $$
		r: Query create function bobs() returns numeric security definer return price(); alter function bobs owner to bob
		a: Query select bobs()
		b: Query select price()
		r: Query drop schema bob cascade; create schema live; create schema next; grant usage on schema live, next to public; create domain live.sum numeric(9, 0); create domain next.sum numeric(9, 2)
		r: Query create function total() returns numeric language plpgsql as $$ declare v live.sum := 1.25; begin perform txid_current(); return v; end $$
		b: Query select total()
		r: Query alter schema live rename to spare; alter schema next rename to live
		c: Query select total()`,
	"function's type, and a temporary namesake": `
		a: Query create table prices (n numeric(9, 0)); create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		a: Query select price(1.25), txid_current() > 0
		b: Query create temp table prices (n numeric(9, 2))
		b: Query select price(1.25)`,
	"function's type in a cursor, and at its creation": `
		r: Query create schema third authorization alice
		r: Query set role alice; create table third.prices (n numeric(9, 0)); create table prices (n numeric(9, 2))
		a: Query set search_path = third, public
		a: Query create function public.price(x numeric) returns numeric language plpgsql as $$ declare c cursor (p prices.n%type) for select p; begin open c(x); fetch c into x; return x; end $$
		b: Query select price(1.25), txid_current() > 0
		c: Query set search_path = third, public
		c: Query select price(1.25), txid_current() > 0`,
	"code after RESET ALL": `
		b: Query do $$ begin perform txid_current(); end $$
		a: Query begin; insert into t values (1)
		a: Query reset all
		a: Query do $$ begin end $$; commit`,
	"function's settings": `
		r: Query set role alice; create function tab() returns text language plpgsql as $$ begin raise 'a\tb'; end $$
		r: Query create function both_ids(id int) returns int language plpgsql as $$ begin return (select count(*) from (values (1), (2)) v (id) where id = $1); end $$
		a: Query set standard_conforming_strings = off; set escape_string_warning = off
		a: Query select txid_current() > 0, tab()
		c: Query select pg_advisory_lock(4713)
		c: Query select txid_current() > 0, tab()
		c: Query select pg_advisory_unlock(4713)
		a: Query select txid_current() > 0, tab()
		b: Query select txid_current() > 0, tab()
		r2: connect user=boss
		r2: Query set plpgsql.variable_conflict = use_variable
		r2: Query select txid_current() > 0, both_ids(1)
		r3: connect user=boss
		r3: Query select txid_current() > 0, both_ids(1)`,
	"function's type under a local role": `
		r: Query create schema fourth authorization clerk; create table fourth.prices (n numeric(9, 0)); grant all on t to clerk
		a: Query create table prices (n numeric(9, 2)); create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		b: Query select price(1.25), txid_current() > 0
		c: Query select price(1.25), txid_current() > 0
		b: Query begin isolation level repeatable read; insert into t values (1)
		b: Query set local role clerk
		b: Query select price(1.25); commit`,
	"first temporary table": `
		b: Query create temp table scratch (); discard temp
		a: Parse count select count(*), txid_current() > 0 from t | Call count | Sync
		a: Query create temp table t as select 1
		a: Call count | Sync`,
	"constants of a shared plan": `
		a: Parse s select (1 / 3::float8)::text, 'ab'::bytea::text, quote_ident('a'), txid_current() > 0 | Sync
		b: Parse s select (1 / 3::float8)::text, 'ab'::bytea::text, quote_ident('a'), txid_current() > 0 | Sync
		c: Parse s select (1 / 3::float8)::text, 'ab'::bytea::text, quote_ident('a'), txid_current() > 0 | Sync
		a: Query set extra_float_digits = -10; set bytea_output = escape; set quote_all_identifiers = on
		a: Call s | Sync
		b: Call s | Sync
		a: Call s | Sync
		c: Query begin; set local extra_float_digits = -5
		c: Call s | Sync
		c: Query commit
		b: Call s | Sync`,
	"planner's settings of a shared plan": `
		r: Query set role alice; create table ranks (n int primary key); insert into ranks values (2), (1)
		a: Query set enable_seqscan = off; set enable_bitmapscan = off
		b: Query set enable_indexscan = off; set enable_bitmapscan = off
		a: Parse s select n, txid_current() > 0 from ranks where n > 0 | Sync
		b: Parse s select n, txid_current() > 0 from ranks where n > 0 | Sync
		a: Call s | Sync
		b: Call s | Sync
		a: Call s | Sync`,
	"unnamed statement": `
		a: Query insert into t values (1)
		a: Parse - select id from t | Describe S - | Sync
		b: Query alter table t alter id type bigint
		a: Bind - - =>binary | Execute - | Sync
		a: Bind - - =>binary | Execute - | Sync`,
	"partial DateStyle": `
		a: connect datestyle=ISO 'options=-c DateStyle=ISO,DMY'
		a: Query select date '01/02/2020'
		r: Query alter role bob set datestyle = 'ISO, DMY'
		b: connect user=bob datestyle=ISO
		b: Query select date '01/02/2020'`,
	"revoked role": `
		r: Query grant clerk to bob
		a: connect user=bob role=clerk
		a: Query select current_user, txid_current() > 0
		r: Query revoke clerk from bob
		b: connect user=bob role=clerk
		b: Query select current_user`,
	"revoked default role": `
		r: Query grant clerk to bob; alter role bob set role = clerk
		a: connect user=bob
		a: Query select current_user, txid_current() > 0
		r: Query revoke clerk from bob
		b: connect user=bob
		b: Query select current_user, txid_current() > 0`,
	"currval without the right": `
		r: Query create sequence ids; create sequence notes start 50; grant all on ids to clerk; grant all on notes to bob; grant clerk to bob; alter role bob noinherit; revoke clerk from bob; grant clerk to bob
		a: connect user=bob
		a: Query set role clerk; select nextval('ids')
		a: Query reset role
		a: Query begin; set local role clerk; select nextval('ids'); commit
		a: ?Query set local role clerk; select currval('ids'), lastval()
		r: Query alter role bob inherit`,
	"draws after DDL": `
		a: Query create sequence ids
		a: Query select nextval('ids')
		a: Query begin; alter table t alter id set default nextval('ids')
		a: Query insert into t (v) values ('')
		a: Query select currval('ids'), lastval(); commit
		a: Query select currval('ids'), lastval()`,
	"currval after dynamic SQL and DDL": `
		a: Query create sequence ids; create function add(v text) returns void language plpgsql as $$ begin execute 'select ' || v; end $$
		a: Query select nextval('ids')
		b: Query select nextval('ids')
		a: Query begin; select add('1')
		a: Query select currval('ids'), lastval()
		a: Query create table staged (id serial, parent int)
		a: Query insert into staged (parent) values (currval('ids')) returning *
		a: Run insert into staged (parent) values (currval('ids')) returning * | Sync
		a: Query select add('nextval(''ids'')')
		a: Query select currval('ids'), lastval(), current_setting('lock_timeout'); commit`,
	"lastval of a dropped temporary sequence": `
		a: Query create temp table scratch (id serial)
		a: Query insert into scratch default values
		a: Query drop table scratch
		a: ?Query select lastval()
		b: Query create temp table scratch (id serial); insert into scratch default values
		b: Query discard temp
		b: ?Query select lastval()
		c: Query begin; create temp table scratch (id serial) on commit drop; insert into scratch default values; commit
		c: ?Query select lastval()`,
	"draws by a bound name, and setval": `
		a: Query create sequence ids; create sequence more start 50
		a: Query select nextval('ids')
		b: Query select nextval('ids')
		a: Run select nextval($1) <- more | Sync
		a: Query select lastval()
		b: Query select nextval('ids')
		a: Query select setval('more', 900)
		a: ?Query select lastval()`,
	"draws of a temporary namesake": `
		a: Query create sequence ids
		a: Query select nextval('ids')
		a: Query create temp table t (id int generated always as identity (start 70), v text)
		a: Query insert into t (v) values ('')
		a: Query select lastval()`,
	"draws of many tenants": `
		r: Query do $$ begin for i in 1..70 loop execute format('create schema t%s authorization alice create table many (id serial)', i); end loop; end $$
		a: Query set search_path = t7
		a: Query insert into many default values
		b: Query create sequence ids; select nextval('ids')
		a: Query select currval('many_id_seq')`,
	"role in a prepared statement": `
		r: Query create role passing
		a: Parse s select 'passing'::regrole::text, txid_current() > 0 | Call s | Sync
		a: Call s | Sync
		r: Query drop role passing; create role passing
		b: Parse s select 'passing'::regrole::text, txid_current() > 0 | Call s | Sync
		b: Call s | Sync
		r: Query drop role passing`,
	"own pg_locks": `
		a: Query create table public.pg_locks as select 'mine' as pid
		a: Query set search_path = public, pg_catalog
		a: Query select * from pg_locks
		a: Query select count(*) > 0 from pg_catalog.pg_locks where pid = pg_backend_pid()
		a: Query select count(*) from pg_stat_activity where pid = pg_backend_pid()
		a: Query delete from pg_locks`,
	"EXECUTE keeps its columns on another backend": `
		a: Query create table wide (a int); insert into wide values (1); prepare p as select * from wide
		a: Parse q select * from wide | Sync
		b: Query prepare p as select 'other'; prepare q as select 'other'
		a: Query alter table wide add b int
		a: Query execute p
		a: Query execute q
		a: Call p | Sync
		a: Query begin; execute p
		a: Query rollback; alter table wide drop b
		a: Query execute p
		a: Query execute q
		a: Call p | Sync`,
	"draw by a domain's check as a literal is parsed": `
		a: Query create sequence ids; create domain counted as int check (nextval('ids') > 0); create type pair as (n counted); create table pairs (p pair)
		a: Query select nextval('ids')
		b: Query select nextval('ids')
		a: Parse p select '(1)'::pair | Sync
		b: Query select nextval('ids')
		a: Query select currval('ids'), lastval()
		a: Query prepare q as select '{1}'::counted[]
		b: Query select nextval('ids')
		a: Query select currval('ids'), lastval()
		a: Query begin
		a: Parse r insert into pairs values ('(1)') | Sync
		a: Query rollback
		b: Query select nextval('ids')
		a: Query select currval('ids'), lastval()`,
	"currval behind DISCARD in its Query": `
		a: Query create sequence ids; select nextval('ids')
		b: Query select nextval('ids')
		a: Query discard sequences; select currval('ids')`,
	"currval behind DISCARD in its batch": `
		a: Query create sequence ids; select nextval('ids')
		b: Query select nextval('ids')
		a: Run discard sequences | Run select currval('ids') | Sync`,
	"currval behind DISCARD ALL in its batch": `
		a: Query create sequence ids; select nextval('ids')
		b: Query select nextval('ids')
		a: Run discard all | Run select currval('ids') | Sync`,
	"draw behind DISCARD": `
		a: Query create sequence ids; select nextval('ids')
		b: Query select nextval('ids')
		a: Query discard sequences; select nextval('ids')
		b: Query select nextval('ids')
		a: Query select currval('ids'), lastval()
		a: Run discard sequences | Run select nextval('ids') | Sync
		b: Query select nextval('ids')
		a: Query select currval('ids'), lastval()`,
	"currval after DISCARD ALL on another backend": `
		a: Query create sequence ids
		a: Query select nextval('ids')
		b: Query begin; select txid_current() > 0
		a: Query discard all
		b: Query rollback
		a: Query select currval('ids')
		a: Query select lastval()
		a: Query select nextval('ids')
		b: Query begin; select txid_current() > 0
		a: Query discard all
		b: Query rollback
		a: Query select currval('ids')
		a: Query select lastval()`,
	"currval after DISCARD SEQUENCES on another backend": `
		a: Query create sequence ids
		a: Query select nextval('ids')
		b: Query begin; select txid_current() > 0
		a: Query discard sequences
		b: Query rollback
		a: Query select currval('ids')
		a: Query select lastval()
		a: Query select nextval('ids')
		b: Query begin; select txid_current() > 0
		a: Query discard sequences
		b: Query rollback
		a: Query select currval('ids')
		a: Query select lastval()`,
	"currval beside a procedure that may commit": `
		a: Query create sequence ids; create table shipped (id int8)
		a: Query create procedure ship(id int8, now bool) language plpgsql as $$ begin insert into shipped values (id); if now then commit; end if; end $$
		a: Query select nextval('ids')
		b: Query select nextval('ids')
		a: Query call ship(currval('ids'), true)
		c: Query select currval('ids')
		b: Query select nextval('ids')
		a: Run call ship(lastval(), true) | Sync
		c: Query select lastval()
		b: Query select nextval('ids')
		a: Query insert into shipped values (currval('ids')); call ship(lastval(), false)
		b: Query select nextval('ids')
		a: Query call ship(currval('ids') / 0, true)
		c: Query select currval('ids')
		a: Query discard sequences
		a: Query call ship(currval('ids'), true)
		a: Query table shipped`,
	"draw by a bound name": `
		a: Query create sequence ids
		a: Run select nextval($1) <- ids | Sync
		b: Query select nextval('ids')
		a: Query select currval('ids')`,
	"draw by a trigger's argument, and currval in a new table": `
		a: Query create sequence ids; create function number() returns trigger language plpgsql as $$ begin new.id := nextval(tg_argv[0]); return new; end $$
		a: Query create trigger number before insert on t for each row execute function number('ids')
		a: Query insert into t (v) values ('')
		b: Query select nextval('ids')
		a: Query select currval('ids')
		b: Query select nextval('ids')
		a: Query create table copied as select currval('ids'), lastval()
		a: Query table copied`,
	"draw beside a namesake": `
		r: Query create schema archive authorization alice; set role alice; create table archive.bills (id serial); create table bills (id serial, archived bool)
		a: Query insert into bills (archived) values (false)
		b: Query create sequence ids; select nextval('ids')
		a: Query select currval('bills_id_seq')`,
	"own currval": `
		a: Query create function currval(text) returns int language sql as 'select 9'
		a: Query select currval('invoices')`,
	"huge position in format": `
		a: Query select current_setting(format('%99999999999999999999$s%s', 'a'))`,
}

func TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		t.Run("or else an error", func(t *testing.T) {
			client, err := pgtest.Dial(r.proxies[0], map[string]string{"work_mem": "9MB", "client_encoding": "UTF8"})
			testkit.Must(t, err)
			defer client.Close()
			got, err := client.Do("Query update pg_settings set setting = reset_val where name = 'work_mem'")
			if testkit.Must(t, err); got.Failure() != "ERROR 0A000" {
				t.Errorf("an update to the backend's reset_val got\n%s", got)
			}
			client.Exec(t, "listen news", "set client_encoding = latin1")
			pgtest.Exec(t, r.proxies[1], "notify news, 'café'")
			got, err = client.Do("until ErrorResponse")
			if testkit.Must(t, err); got.Failure() != stateLost || got.Of("NotificationResponse") != nil {
				t.Errorf("a listener that has changed its encoding got\n%s", got)
			}
		})
		t.Run("a plan that is made after a reload", func(t *testing.T) {
			primary := pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN)
			for _, digits := range []int{-10, -9, -8, 1} {
				primary.Exec(t, fmt.Sprint("alter system set extra_float_digits = ", digits), "select pg_reload_conf()")
				testkit.Eventually(t, "the primary has reloaded", func() error {
					if got := pgtest.Exec(t, r.cluster.PrimaryNode(t).DSN, "show extra_float_digits")[0]; got != fmt.Sprint(digits) {
						return fmt.Errorf("it has %s", got)
					}
					return nil
				})
				const third = "select (1 / 3::float8)::text where txid_current() > 0"
				client := pgtest.Connect(t, r.proxies[0])
				got, err := client.Must("Parse s " + third + " | Sync | Call s | Sync")
				if testkit.Must(t, err); !slices.Equal(got.Of("DataRow"), client.Exec(t, third)) {
					t.Errorf("with %d extra digits it got\n%s", digits, got)
				}
			}
			client := pgtest.Connect(t, pgtest.As(t, r.proxies[0], "boss"))
			client.Exec(t, "alter system reset extra_float_digits", "select pg_reload_conf()")
		})
		for name, script := range stateScripts {
			t.Run(name, func(t *testing.T) {
				dsns := []string{r.direct, r.proxies[0]}
				stages := []*pgtest.Stage{newStage(t, dsns[0]), newStage(t, dsns[1])}
				for line := range strings.Lines(strings.TrimSpace(script)) {
					client, text, _ := strings.Cut(strings.TrimSpace(line), ": ")
					text, mayLose := strings.CutPrefix(text, "?")
					if client == "SERVER" {
						pgtest.Exec(t, r.direct, strings.TrimPrefix(text, "Query "))
						pgtest.Exec(t, r.cluster.PrimaryNode(t).DSN, strings.TrimPrefix(text, "Query "))
						continue
					}
					var replies [2]pgtest.Replies
					for i, stage := range stages {
						step := pgtest.Step{Client: client, Text: text}
						if strings.Contains(text, "DOMAIN") {
							step.Text = strings.Replace(text, "DOMAIN", pgtest.Exec(t, dsns[i], "select 'amount'::regtype::oid")[0], 1)
						}
						replies[i] = do(t, stage, step)
					}
					want, got := replies[0], replies[1]
					lost := slices.ContainsFunc(got, func(r pgtest.Reply) bool {
						return strings.Contains(r.Detail, session.Lost) || strings.Contains(r.Detail, "not yet defined")
					})
					if !slices.Equal(got.Brief(), want.Brief()) && (!mayLose || !lost) {
						t.Fatal(difference(pgtest.Step{Client: client, Text: text}, got, want))
					}
				}
			})
		}
	})
}

// Only another session has called the function on the backend, which cannot forget the type.
func TestASessionThatCannotMoveIsNotGivenAnOldType(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 10)
		deploy := pgtest.As(t, dsn, "boss")
		createRoles(t, dsn)
		pgtest.Exec(t, deploy, `create table prices (n numeric(9, 0)); create table versions ();
			create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$`)
		const price = "select price(1.11111) where txid_current() > 0"
		afterAnother := func(steps ...string) *pgtest.Client {
			pgtest.Exec(t, dsn, price)
			client := pgtest.Connect(t, dsn)
			client.Exec(t, steps...)
			return client
		}
		rightOrRefused := func(client *pgtest.Client, want string) {
			got, err := client.Do("Query " + price)
			if testkit.Must(t, err); got.Failure() != notReplayed && !slices.Equal(got.Of("DataRow"), []string{want}) {
				t.Errorf("want %s, got\n%s", want, got)
			}
			client.Close()
		}
		pinned := afterAnother("begin", "lock versions", "create temp table scratch ()", "commit")
		pgtest.Exec(t, deploy, "alter table prices add note text")
		wantRows(t, pinned, "Query "+price, "1")
		pgtest.Exec(t, deploy, "alter table prices alter n type numeric(9, 1)")
		rightOrRefused(pinned, "1.1")

		pgtest.Exec(t, deploy, "create database quiet")
		worker := strings.Replace(pgtest.As(t, dsn, "alice"), "/app", "/quiet", 1)
		one, other := pgtest.Connect(t, worker), pgtest.Connect(t, worker)
		other.Exec(t, "do $$ begin perform txid_current(); end $$")
		pgtest.Exec(t, deploy, "alter role alice nologin")
		one.Exec(t, "select pg_advisory_lock(1)", "select pg_advisory_unlock(1)") // it can have no other backend

		afterAnother("select pg_advisory_lock(1)").Close()
		tool := afterAnother("select pg_advisory_lock(2)", "begin", "alter table prices alter n type numeric(9, 3)")
		wantRows(t, tool, "Query "+price, "1.111")
		tool.Exec(t, "commit")

		migration := []string{"begin", "lock versions", "alter table prices alter n type numeric(9, 2)"}
		rightOrRefused(afterAnother(migration...), "1.11")
		wantRows(t, afterAnother(migration...), "Query "+price, "1.11")
	})
}

// The function's text shows only a SELECT, so the analysis is wrong about every one of these.
func TestAWrongAnalysisLeavesNothingForAStranger(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 20)
		createRoles(t, dsn)
		dsn = pgtest.As(t, dsn, "alice")
		pgtest.Exec(t, dsn, "create function splice(more text) returns void language plpgsql as $$ begin execute 'select 1 order by 1, ' || more; end $$")
		stranger := pgtest.Connect(t, dsn)
		stranger.Exec(t, "set holdfast.pids = backend")
		look := "Query " + strings.ReplaceAll(strangerView, "\n", "") + " | Query select lastval() | Query select splice('1; execute secret')"
		clean, err := stranger.Do(look)
		testkit.Must(t, err)
		leaves := []string{"prepare secret as select 1"}
		for _, hidden := range []string{
			"set role clerk", "set work_mem = 4321", "set app.unseen = mine", "select pg_advisory_lock(1)", "create temp table hidden ()",
			"declare hidden cursor with hold for select 1", "prepare secret as select 1", "create sequence ids; select nextval(''ids'')",
		} {
			leaves = append(leaves, fmt.Sprintf("select splice('1; %s')", hidden))
		}
		for _, sql := range leaves {
			owner := pgtest.Connect(t, dsn)
			owner.Exec(t, sql)
			got, err := stranger.Do(look)
			if testkit.Must(t, err); !slices.Equal(got, clean) {
				t.Errorf("after %s a stranger sees\n%s\nand not\n%s", sql, got, clean)
			}
			owner.Close()
		}
	})
}

// None of these names what it must not be replayed with, as far as the catalog at hand shows.
func TestWhatIsUnseenIsReplayedOnlyIfNothingInReachBarsIt(t *testing.T) {
	const purge = "create function purge(condition text) returns void language plpgsql as $$ begin execute 'insert into orders select 1 where ' || condition; end $$;"
	const far = "create extension postgres_fdw; create server far foreign data wrapper postgres_fdw;"
	const quoted = "create function add(name text) returns void language plpgsql as $$ begin execute format('insert into %I values (1)', name); end $$;"
	const routed = `create table parts (id int); create table parts_1 (id int); grant all on parts, parts_1 to public;
		create function route() returns trigger language plpgsql as $$ begin execute 'insert into parts_' || new.id % 2 || ' select ($1).*' using new; return null; end $$;
		create trigger route before insert on parts for each row execute function route()`
	cases := []struct{ user, schema, work, want string }{
		{"alice", "", "select purge('pg_logical_emit_message(false, ''once'', ''x'') is null')", inDoubt},
		{"", "", "select purge('true')", inDoubt},
		{"alice", routed, "insert into parts values (3)", ""},
		{"", quoted, "select add('orders')", ""},
		{"", quoted + far + "create extension pg_buffercache", "alter table orders add more int|select add('orders')", ""},
		{"", "", "create table made (id int)|insert into made values (1)", ""},
		{"alice", quoted + "create unlogged table keep (id int); grant all on keep to alice", "select add('keep')", notReplayed},
		{"", "create unlogged table keep as select 1; create view listed as select 1", "create or replace view listed as table keep|select count(*) > 5 from listed", notReplayed},
		{"alice", quoted + far + "create foreign table visit () server far", "select add('orders')", inDoubt},
		{"", far, "create foreign table visit () server far", inDoubt},
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 40, withoutAutovacuum)
		createRoles(t, dsn)
		clients := make([]*pgtest.Client, len(cases))
		for i, c := range cases {
			pgtest.Exec(t, dsn, fmt.Sprint("create database d", i))
			dial := func(dsn string) *pgtest.Client {
				client, err := pgtest.Dial(dsn, map[string]string{"database": fmt.Sprint("d", i)})
				testkit.Must(t, err)
				t.Cleanup(client.Close)
				return client
			}
			clients[i] = dial(dsn)
			if clients[i].Exec(t, "create table orders (id int); grant all on orders to public;"+purge+c.schema); c.user != "" {
				clients[i] = dial(pgtest.As(t, dsn, c.user))
			}
		}
		for i, c := range cases {
			clients[i].Exec(t, strings.Split("begin|"+c.work, "|")...)
		}
		cluster.KillPrimary(t)
		for i, c := range cases {
			replies, err := clients[i].Do("Query select 1")
			if testkit.Must(t, err); replies.Failure() != c.want {
				t.Errorf("%s, after %q: want %q, got\n%s", c.work, c.schema, c.want, replies)
			}
		}
	})
}

// No look at the catalog, before the call or after it, finds a definition that writes.
func TestACallWhoseFunctionWroteForAMomentIsNotRunAgain(t *testing.T) {
	t.Parallel()
	cluster, tap, dsn := startSmall(t, 18, 20)
	step := func(body string) string {
		return "create or replace function step() returns int language plpgsql as $$ begin " + body + "; end $$"
	}
	pgtest.Exec(t, dsn, "create table t (); create table first (); create table second ()", step("return 0"),
		"create function job() returns int language plpgsql as $$ declare n int; begin perform from first; n := step(); perform from second; return n; end $$")
	primary := cluster.PrimaryNode(t).DSN
	server, first, second := pgtest.Connect(t, primary), pgtest.Connect(t, primary), pgtest.Connect(t, primary)
	waitsFor := func(table string) {
		testkit.Eventually(t, "the call waits for "+table, func() error {
			if server.Exec(t, "select 1 from pg_locks where not granted and relation = '"+table+"'::regclass") == nil {
				return errors.New("it does not")
			}
			return nil
		})
	}
	for _, call := range []string{"Query select job(), pg_is_in_recovery() -- %s", "Run select job(), pg_is_in_recovery() -- %s | Sync"} {
		client, answer := pgtest.Connect(t, dsn), make(chan pgtest.Replies, 1)
		client.Exec(t, "delete from t", "select job(), pg_is_in_recovery()")
		first.Exec(t, "begin; lock first")
		second.Exec(t, "begin; lock second")
		cut := tap.CutTagged(pgtest.ToProxy, 0)
		go func() {
			replies, _ := client.Do(fmt.Sprintf(call, cut.Tag))
			answer <- replies
		}()
		waitsFor("first")
		first.Exec(t, step("insert into t default values; return 1"), "commit")
		waitsFor("second")
		server.Exec(t, step("return 0"))
		second.Exec(t, "rollback")
		testkit.Eventually(t, "the call commits", func() error {
			if server.Exec(t, "select 1 from t") == nil {
				return errors.New("there is no row")
			}
			return nil
		})
		cut.Sever()
		if got := testkit.Receive(t, answer); got.Failure() == "" && !slices.Equal(got.Of("DataRow"), []string{"1 f"}) || got.Failure() == notReplayed {
			t.Errorf("%s wrote a row, and got\n%s", call, got)
		}
	}
}

// The commit stands, and the function must be analysed afresh to show that it has left nothing.
func TestASessionOutlivesALostCommitWhoseFunctionHasChanged(t *testing.T) {
	t.Parallel()
	cluster, tap, dsn := startSmall(t, 18, 20)
	define := func(n int) string {
		return fmt.Sprintf("create or replace function step() returns int language plpgsql as $$ begin insert into t values (%d); return 1; end $$", n)
	}
	pgtest.Exec(t, dsn, "create table t (n int)", define(1))
	server, client, answer := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), pgtest.Connect(t, dsn), make(chan error, 1)
	cut := tap.CutTagged(pgtest.ToProxy, 0)
	go func() {
		_, err := client.Do("Run select step() -- " + cut.Tag + " | Sync")
		answer <- err
	}()
	testkit.Eventually(t, "the call commits", func() error {
		if server.Exec(t, "select 1 from t") == nil {
			return errors.New("there is no row")
		}
		return nil
	})
	server.Exec(t, define(2))
	cut.Sever()
	testkit.Must(t, testkit.Receive(t, answer))
	wantRows(t, client, "Query table t", "1")
}

// There is one backend at a time, so the second session meets whatever the first has left.
func TestASessionThatFollowsAnotherOnItsBackend(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		server := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		pgtest.Exec(t, dsn, `create table t ();
			create function enter(v text) returns void language plpgsql as $$ begin perform set_config('app.who', v, false); end $$;
			create function try(v text) returns void language plpgsql as $$ begin perform set_config('app.cleared', v, false); exception when others then null; end $$;
			create function note() returns void language plpgsql set plpgsql.variable_conflict = use_column as $$ begin insert into t default values; end $$;
			create function tab() returns int language plpgsql as $$ begin perform txid_current(); return length('a\tb'); end $$;
			create function legacy() returns int language sql set standard_conforming_strings = off return tab()`)

		// The function with a handler can be given no marker.
		for function, name := range map[string]string{"enter": "app.who", "try": "app.cleared"} {
			pgtest.Exec(t, dsn, "select "+function+"('a')")
			client, isEmpty := pgtest.Connect(t, dsn), "Query select current_setting('"+name+"', true) = ''"
			client.Exec(t, "begin", "select count(*) from t")
			server.Exec(t, "insert into t default values")
			client.Exec(t, "select "+function+"('')")
			wantRows(t, client, isEmpty+"; commit", "t")
			wantRows(t, client, isEmpty, "t")
		}

		pgtest.Exec(t, dsn, "select enter('a')")
		mistaken := pgtest.Connect(t, dsn)
		replies, err := mistaken.Do("Query select enter('b') from nowhere")
		if testkit.Must(t, err); replies.Failure() != "ERROR 42P01" {
			t.Fatalf("a statement with a mistake got\n%s", replies)
		}
		wantRows(t, mistaken, "Query select current_setting('app.who', true) is null", "t")

		pgtest.Exec(t, dsn, "create table drawn (id serial)")
		pgtest.Exec(t, dsn, "insert into drawn default values")
		pgtest.Exec(t, dsn, "begin; set transaction isolation level serializable; insert into drawn default values; commit")

		// The backend has last drawn for another session, and clearing that takes the snapshot.
		for _, requests := range [][]string{
			{"begin read only", "set transaction read write; insert into drawn default values"},
			{"create temp table mine ()", "begin", "notify news", "lock drawn", "set transaction isolation level serializable"},
		} {
			pgtest.Exec(t, dsn, "insert into drawn default values")
			pgtest.Exec(t, dsn, requests...)
		}

		pgtest.Exec(t, dsn, "create function maybe(v text) returns void language plpgsql as $$ begin if v is not null then perform set_config('app.maybe', v, true); end if; end $$")
		for _, neighbour := range []string{"set local lock_timeout = '1h'", "lock t"} {
			pgtest.Exec(t, dsn, "select maybe('a')")
			skipper := pgtest.Connect(t, dsn)
			skipper.Exec(t, "begin; "+neighbour+"; select maybe(null); commit")
			wantRows(t, skipper, "Query select current_setting('app.maybe', true) is null", "t")
		}

		for _, call := range []string{"currval('drawn_id_seq')", "lastval()"} {
			drawer := pgtest.Connect(t, dsn)
			id := drawer.Exec(t, "insert into drawn default values returning id")
			pgtest.Exec(t, dsn, "insert into drawn default values")
			wantRows(t, drawer, "Query select "+call+"; select 1 where false; insert into drawn default values", id...)
		}

		pgtest.Exec(t, dsn, "select note()")
		pgtest.Exec(t, dsn, "begin", "select note()", "select note()", "commit")

		pgtest.Exec(t, dsn, `create table prices (n numeric(9, 2)); create schema api; create table api.prices (n numeric(9, 0));
			create function price() returns numeric language plpgsql as $$ declare v prices.n%type := 1.25; begin perform txid_current(); return v; end $$;
			create function rounded() returns numeric language sql set search_path = api set standard_conforming_strings = on return price()`)
		backends := map[string]bool{}
		for range 5 {
			wantRows(t, pgtest.Connect(t, dsn), "Query select rounded()", "1")
			backends[pgtest.Exec(t, dsn, "set holdfast.pids = backend", "select pg_backend_pid() where rounded() > 0")[0]] = true
		}
		if len(backends) == 5 {
			t.Error("callers that switch alike each had a new backend")
		}
		wantRows(t, pgtest.Connect(t, dsn), "Query select price()", "1.25")

		for _, first := range []string{"set standard_conforming_strings = off; select tab()", "select legacy()"} {
			wantRows(t, pgtest.Connect(t, dsn), "Query "+first, "3")
			wantRows(t, pgtest.Connect(t, dsn), "Query select tab()", "4")
		}
	})
}
