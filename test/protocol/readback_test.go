package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

const (
	noteBatch = `a: Query create function note() returns trigger language plpgsql as $$ begin perform set_config('app.batch', new.v, false); return new; end $$`
	runText   = "a: Query " + defineRun
	similar   = `a: Query select 'abcdefg' % 'abcdef', txid_current() > 0`
	hardened  = `
		a: Query create temp table scratch (n int)
		a: Run insert into scratch values (1) | Sync
		a: Query drop table scratch
		a: Query select 1
		b: Query select pg_advisory_lock(77)
		b: Run select pg_advisory_unlock(77) | Sync
		b: Query select 1`
)

// keepsDigits has a session change its threshold by a SELECT, and then compare two words while another has taken a backend.
func keepsDigits(change string) string {
	return `
		a: Query select ` + change + `
		b: Query begin; select txid_current() > 0
		a: Query select 'abc' % 'abcd', txid_current() > 0
		a: disconnect
		b: Query commit`
}

// These are as stateScripts. MOVE ends alice's backends, which a session outlives only if it is
// not pinned. A step that starts with ? and a code may get that error instead.
var readBackScripts = map[string]string{
	"a namesake's schema in a constant, a comment or a source": `
		r: Query create schema other authorization alice
		a: Query create table other.users (id serial, mail text); create table users (id serial, mail text); create table visits (id serial)
		a: Query alter sequence users_id_seq restart 500; insert into other.users (mail) values ('ann')
		a: Query create function register() returns void language sql set search_path = public as 'insert into users (mail) values (null)'
		b: Query insert into visits default values
		b: Query insert into users (mail) values ('bob@other.com') -- other.users
		MOVE
		b: Query select lastval(), currval('users_id_seq')
		c: Query insert into visits default values
		c: Run insert into users (mail) select mail from other.users | Sync
		MOVE
		c: Query select lastval(), currval('users_id_seq')
		d: Query set search_path = other
		d: Query insert into public.visits default values
		d: Query select public.register()
		MOVE
		d: Query select lastval()`,
	"a temporary table's trigger": noteBatch + `
		a: Query set app.batch = old
		a: Query create temp table staging (v text)
		a: Query create trigger note before insert on staging for each row execute function note()
		a: Run insert into staging values ('new') | Sync
		a: Query drop table staging
		b: Query begin; create temp table staging (v text) on commit drop
		b: Query create trigger note before insert on staging for each row execute function note()
		b: Query insert into staging values ('first'); commit
		MOVE
		a: Query show app.batch
		b: Query show app.batch`,
	"temporary views": noteBatch + `
		a: Query create trigger note before insert on t for each row execute function note(); create sequence ids start 70; create sequence older
		a: Query create temp view mine as table t
		a: Query insert into mine values (1, 'new')
		a: Query discard temp
		b: Query select nextval('older')
		b: Query create temp view t as select set_config('app.viewed', 'yes', false) a, set_config('work_mem', '9MB', false) b, nextval('ids')
		b: Query table t
		b: Query select lastval()
		b: Query drop view t
		MOVE
		a: Query show app.batch
		b: Query select current_setting('app.viewed'), current_setting('work_mem'), current_setting('app.never', true)`,
	"a trigger that its block makes and drops": noteBatch + `
		a: Query begin; create trigger note before insert on t for each row execute function note()
		a: Query insert into t values (1, 'new')
		a: Query drop trigger note on t; commit
		MOVE
		a: Query show app.batch`,
	"RESET ALL after a local default": `
		a: Query set work_mem = '9MB'; set app.mine = kept; set geqo = off; set random_page_cost = 1.5
		a: Query begin; set local work_mem to default; set local app.mine to default; set local random_page_cost to default
		a: Query set local geqo to default; set local geqo = off; reset all; show work_mem; commit
		b: Query begin; set lock_timeout = '9s'; set work_mem = '8MB'
		b: Run select set_config('lock_timeout', null, true) | Run savepoint s | Run set local work_mem to default | Run rollback to s | Sync
		b: Run reset all | Run commit | Sync
		MOVE
		a: Query select current_setting('work_mem'), current_setting('app.mine'), current_setting('geqo'), current_setting('random_page_cost')
		a: Query select source from pg_settings where name = 'geqo'
		b: Query select current_setting('work_mem'), current_setting('lock_timeout')
		c: connect work_mem=7MB
		c: Query begin; set local work_mem to default; reset all; commit; show work_mem
		c: Query set work_mem = '9MB'
		c: Query begin; set local work_mem to default
		c: ?0A000 Query reset all
		c: Query rollback; show work_mem`,
	"free text": runText + `
		b: connect lock_timeout=7s
		b: Query set app.old = old; set work_mem = '9MB'; set lock_timeout = '8s'
		b: Query select run($$set_config('app.old', 'new', false), set_config('app.spelt', 'new', false), set_config('role', 'clerk', false)$$)
		b: Query select run($$set_config('work_mem', null, false), set_config('lock_timeout', null, false)$$)
		a: Query insert into t values (1, $$set_config('app.stored', 'new', false)$$)
		a: Query select run(v) from t
		MOVE
		b: Query select current_setting('app.old'), current_setting('app.spelt'), current_user, current_setting('work_mem'), current_setting('lock_timeout')
		a: ?55000 Query select current_setting('app.stored', true)`,
	"free text that takes a lock": runText + `
		a: Run select run($1) <- pg_advisory_lock(4711) | Sync
		b: Query begin; select run('pg_advisory_lock(4712)'); rollback
		c: Query select run('pg_advisory_lock(4713), 1 / (txid_current() * 0)')
		a: Query select pg_advisory_unlock(4711)
		b: Query select pg_advisory_unlock(4712)
		c: Query select pg_advisory_unlock(4713)
		MOVE
		a: Query select run('1')`,
	"free text that leaves something on its backend": runText + `
		a: Query select run('1; create temp table t as select 5 as id')
		b: Query select run('1; declare c cursor with hold for select 6')
		c: Query begin
		c: Query select run('1; listen news')
		c: Query commit
		d: Query select run('1; prepare p as select 7')
		a: Query table t
		b: Query fetch c
		d: Query execute p
		c: Query notify news`,
	"free text that prepares and deallocates": runText + `
		a: Query prepare p as select 1; prepare q as select 2
		a: Parse s select 3 | Sync
		MOVE
		a: Query select run('1; deallocate p')
		a: Query execute p
		a: Query select run('1; prepare q as select 4')
		a: Query begin
		a: Run select run('1; prepare p as select 5') | Sync
		a: Query execute p; commit
		MOVE
		a: Query execute p; execute q
		a: Call s | Sync
		a: Query insert into t values (1, '1; deallocate all')
		a: Query select run(v) from t
		a: Query execute q
		a: Call s | Sync
		a: Query prepare p as select 6
		a: Query begin; insert into t values (2, '1')
		a: Run select run('1; deallocate all; select 1 / 0') | Sync
		a: Query rollback
		a: Query execute p
		a: Run insert into t values (3, '1') | Run select run(v) from t | Run insert into t values (4, '1') | Sync
		b: Run insert into t values (5, '1') | Sync`,
	"free text that an error skips": runText + `
		a: Query prepare p as select 1; execute p
		b: Query prepare p as select 2
		b: Parse s select 3 | Sync
		b: Run select 1 / (txid_current() * 0) | Run select run('abs(1)') | Sync
		b: Call s | Sync
		b: Query execute p
		a: Query execute p
		c: Run select 1 / (txid_current() * 0) | Run execute p | Sync
		c: Query select run('abs(1)')
		c: Query execute p
		a: Query execute p`,
	"a cursor's free text that prepares": runText + `
		a: Query begin; declare c cursor for select run('1; prepare p as select 1')
		a: Query fetch c
		a: Query execute p; commit`,
	"a deferred trigger's free text that deallocates": runText + `
		a: Query create function late() returns trigger language plpgsql as $$ begin perform run(new.v); return new; end $$
		a: Query create constraint trigger late after insert on t initially deferred for each row execute function late()
		a: Query insert into t values (1, '1'); prepare p as select 1
		a: Query insert into t values (2, '1; deallocate all')
		a: Query execute p`,
	"free text that seeds, loads and stops listening": runText + `
		a: Query create function reseed() returns void language sql as $$ select run('setseed(0.25)') $$
		a: Run select run($1) <- setseed(0.5) | Sync
		b: Query begin; select txid_current() > 0
		a: Query select random()
		a: disconnect
		c: Query select reseed()
		b: Query commit; begin; select txid_current() > 0
		c: Query select random()
		c: disconnect
		r: Query select public.run($$1; load 'auto_explain'$$)
		r: Query show auto_explain.log_analyze
		r: disconnect
		d: Query select run('1; unlisten news')
		d: Query listen news; listen sport
		d: Query unlisten sport; select run($$abs(1), 'a load of unlistened news'$$)
		d: Query select run('1; unlisten news')
		d: Query select pg_listening_channels()`,
	"stored text that seeds": runText + `
		a: Query insert into t values (1, 'setseed(-0.3), random(), random()'), (2, '1; set seed = 0.7; select 1 / 0'), (3, 'random() from generate_series(1, 5000)')
		a: Query create procedure job(n int) language plpgsql as $$ begin commit; perform run(v) from t where id = n; commit; end $$
		a: Query begin
		a: Run select run(v) from t where id = 1 | Run select random() | Sync
		a: Query select random(); commit
		b: Query begin; select txid_current() > 0
		a: Query select random()
		a: disconnect
		c: Query select run(v) from t where id = 2
		b: Query commit; begin; select txid_current() > 0
		c: Query select random()
		c: disconnect
		d: Query begin; savepoint s; select run(v) from t where id = 2
		d: Query rollback to s; select random()
		d: Query select run(v) from t where id = 3; select random(); rollback
		b: Query commit; begin; select txid_current() > 0
		d: Query select random()
		d: disconnect
		e: Query call job(1)
		b: Query commit; begin; select txid_current() > 0
		e: Query select random()
		e: disconnect
		f: Run call job(1) | Sync
		b: Query commit; begin; select txid_current() > 0
		f: Query select random()
		f: disconnect
		b: Query commit
		g: Run select 1 / (txid_current() * 0) | Run select run(v) from t where id = 1 | Sync
		g: Query select run(v) from t where id = 3
		g: Run call job(3) | Sync
		g: Query call job(3)
		MOVE
		g: Query select 1`,
	"a trigger's stored text that seeds": runText + `
		a: Query create function late() returns trigger language plpgsql as $$ begin perform run(new.v); return new; end $$
		a: Query create constraint trigger late after insert on t initially deferred for each row execute function late()
		a: Query create table now (v text); create trigger now after insert on now for each row execute function late()
		a: Query insert into t values (1, 'setseed(0.1)')
		b: Query begin; select txid_current() > 0
		a: Query select random()
		a: disconnect
		c: Query begin; insert into t values (2, 'setseed(0.2)'); set constraints all immediate; select random(); commit
		b: Query commit; begin; select txid_current() > 0
		c: Query select random()
		c: disconnect
		d: Query begin; declare c cursor for select run(v) from t where id = 1
		d: Query fetch c
		d: Query select random(); commit
		b: Query commit; begin; select txid_current() > 0
		d: Query select random()
		d: disconnect
		b: Query commit
		e: Query insert into t values (3, 'random()'); insert into now values ('random()')
		MOVE
		e: Query select 1`,
	"stored text that loads a library": runText + `
		r: Query create extension pg_trgm
		a: Query insert into t values (1, $$1; load 'auto_explain'$$), (2, $$similarity('a', 'b')$$), (3, $$1; load 'auto_explain'; select 1 / 0$$)
		MOVE
		a: Query select run(v) from t where id = 2
		MOVE
		a: Query select 1
		r: Query select public.run(v) from public.t where id = 1
		r: Query show auto_explain.log_analyze
		r: disconnect
		r: Query select public.run(v) from public.t where id = 3
		r: Query show auto_explain.log_analyze
		r: disconnect`,
	"stored text that stops listening": runText + `
		a: Query insert into t values (1, '1; unlisten news'), (2, '1; unlisten *'), (3, '1'), (4, '1; listen news'), (5, $$pg_notify('news', 'own')$$)
		a: Query create procedure job(n int) language plpgsql as $$ begin perform run(v) from t where id = n; commit; end $$
		a: Query listen news; listen sport
		a: Query select run(v) from t where id = 5
		a: Query begin; select run(v) from t where id = 2; rollback
		a: Query begin; savepoint s; select run(v) from t where id = 2; rollback to s; commit
		a: Query begin; select run(v) from t where id = 1; listen news; select run(v) from t where id = 3; commit
		a: Query begin; unlisten news; select run(v) from t where id = 4; commit
		a: Run call job(3) | Sync
		a: Query select pg_listening_channels() order by 1
		a: Run select run(v) from t where id = 1 | Run select run(v) from t where id = 3 | Sync
		a: Query select pg_listening_channels()
		a: Query notify news; notify sport
		a: Query call job(2)
		a: Query notify sport
		a: Query select pg_listening_channels()`,
	"later readers of what stored text has made": runText + `
		a: Query insert into t values (1, reverse('edam = retal.ppa tes ;1')); create table names as select reverse('retal.ppa') as name
		b: Query select run(v) from t
		c: Query select run(v) from t
		d: Query select run(v) from t
		e: Query select current_setting(name, true), txid_current() > 0 from names
		b: ?55000 Query select current_setting(name, true) from names
		c: Query begin; create view mine as select current_setting('app.later', true)
		c: ?55000 Query table mine
		c: Query rollback
		e: Query select current_setting('app.later', true), txid_current() > 0
		a: Query alter table t alter v set default current_setting('app.later', true)
		b: Query select run(1::text)
		b: ?55000 Query insert into t values (2) returning v
		MOVE
		d: ?55000 Query insert into t values (3) returning v`,
	"a transaction with stored text and a computed name": runText + `
		a: Query insert into t values (1, reverse('edam = htob.ppa tes ;1')); create table names as select reverse('htob.ppa') as name
		b: Query begin; select run(v) from t; select current_setting(name, true) from names; commit
		c: Query begin; select txid_current() > 0
		b: Query select current_setting(name, true) from names`,
	"free text beside statements that the proxy follows": runText + `
		a: Query prepare p as select 1; select run('abs(1)'); prepare q as select 2
		b: Query select run('abs(1)')
		a: Query begin; execute p; select run('abs(1)'); deallocate p; commit
		MOVE
		a: Query execute q
		b: Query select run('1')`,
	"free text that resets what has a local value": runText + `
		a: Query set timezone = 'Asia/Tokyo'
		a: Query begin; set local timezone = 'Asia/Dubai'
		a: Query select run($$set_config('timezone', null, false)$$); commit
		MOVE
		a: Query select current_setting('timezone')`,
	"a statement that makes a setting and reads it, after free text": runText + `
		a: Query select run('abs(1)')
		a: Query do $$ begin perform set_config('app.own_1', '7', true); insert into t values (current_setting('app.own_1')::int); end $$
		a: Query select 1; select set_config('app.own_2', 'x', false), current_setting('app.own_2')
		a: Run select set_config('app.own_3', $1, true), current_setting('app.own_3') <- x | Sync`,
	"free text that is in plain sight": `
		a: Query create function look(c text) returns void language plpgsql as $$ begin execute format('select from t where %s', c); end $$
		a: Query create function look_up() returns void language plpgsql as $$ begin execute format('select from t where %s', (select v from t)); end $$
		b: Query insert into t values (1, $$set_config('app.hidden', 'new', false) > ''$$)
		a: Query select look('1 in (1, 2)')
		a: Run select look($1) <- true | Sync
		b: Query select look(v) from t
		c: Query select look_up()
		MOVE
		a: Query select current_setting('app.never', true)
		b: ?55000 Query select current_setting('app.hidden', true)
		c: ?55000 Query select current_setting('app.hidden', true)`,
	"free text that leads to code without a plain call": `
		a: Query create function look(c text) returns void language plpgsql as $$ begin execute format('select 1 where %s', c); end $$
		a: Query create function public.lower() returns int language plpgsql as $$ begin execute (select v from t); return 1; end $$
		a: Query create view done as select public.lower()
		a: Query insert into t values (1, reverse('edam = denrut.ppa tes'))
		a: Run select look($1) <- public.lower()=1 | Sync
		b: Query select look('true union table done')
		MOVE
		a: ?55000 Query select current_setting('app.turned', true)
		b: ?55000 Query select current_setting('app.turned', true)`,
	"free text that is bound or prepared": `
		a: Query create function look(c text) returns void language plpgsql as $$ begin execute format('select 1 where %s', c); end $$
		a: Run select look($1) <- set_config('app.given','new',false)>'' | Sync
		b: Query prepare p as select look('set_config(''app.prepared'', ''new'', false) is null')
		b: Query execute p
		MOVE
		a: Query select current_setting('app.given', true)
		b: ?55000 Query select current_setting('app.prepared', true)`,
	"a staging table and a renamed column, beside code that can make any setting": `
		a: Query create function set_var(k text, v text) returns text language sql as $$ select set_config(k, v, true) $$
		a: Query create table orders (id serial primary key, v text check (v > ''))
		a: Query begin; create temp table staging (like orders including all) on commit drop
		a: Query insert into staging (v) values ('a'); alter table orders rename v to w
		a: Query insert into orders table staging; commit
		a: Query select current_setting('app.unheard_of', true)`,
	"free text in a migration that then adds a reader": runText + `
		a: Query select run(1::text)
		a: Query alter table t alter v set default current_setting('app.author', true)
		a: Query insert into t values (1) returning v`,
	"a portal that no Execute runs": `
		a: Query create domain size as text check (set_config('work_mem', value, false) is not null)
		a: Query begin
		a: Parse - select set_config('role', 'clerk', false), set_config('app.fetched', 'yes', false) | Bind p - | Sync
		a: Query fetch p; commit
		b: Query select current_user, txid_current() > 0
		b: Parse - select $1::size | Bind - - 9MB | Sync
		MOVE
		a: Query select current_user, current_setting('app.fetched')
		b: Query show work_mem`,
	"a variable's type under a path that is set by a computed name": `
		r: Query create schema other authorization alice
		a: Query create table other.prices (n numeric(9, 0)); create table prices (n numeric(9, 2))
		a: Query create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$
		MOVE
		b: Query begin; select set_config(key, value, true) from json_each_text('{"search_path": "other, public"}')
		b: Query select price(1.26); commit
		c: Query begin; select set_config(key, value, true) from json_each_text('{"search_path": "public"}')
		c: Query select price(1.26); commit`,
	"a variable's collation": `
		a: Query create collation sorting from "C"
		a: Query create function sorts() returns text language plpgsql as $$ declare x text collate sorting; begin return pg_collation_for(x); end $$
		MOVE
		b: Query select sorts(), txid_current() > 0
		r: Query alter collation sorting rename to former; create collation sorting from "POSIX"
		c: Query select sorts(), txid_current() > 0`,
	"real settings that must not pin": `
		r: Query create extension pg_trgm
		a: Query create function loosen(x real) returns text language sql return set_config('pg_trgm.similarity_threshold', x::text, false)
		a: Query select loosen(0.2)
		b: Query set random_page_cost = 1.5; select 1; reset all
		MOVE
		a: Query select show_limit(), txid_current() > 0
		b: Query select current_setting('random_page_cost'), txid_current() > 0`,
	"the head of a dump in a block that has written": `
		a: Query create function tab() returns int language plpgsql as $$ begin return length('a\tb'); end $$
		MOVE
		b: Query select tab(), txid_current() > 0
		c: Query begin; insert into t values (1)
		c: Query set standard_conforming_strings = 'on'; select tab()
		c: Query rollback
		d: Query begin; set local escape_string_warning = off; insert into t values (1)
		d: ?40001 Query set standard_conforming_strings = 'off'; select tab()
		d: disconnect`,
	"real settings": `
		r: Query create extension pg_trgm
		a: Query set pg_trgm.similarity_threshold = 0.6666666
		MOVE
		` + similar + `
		a: Query set pg_trgm.similarity_threshold = 0.666667; set random_page_cost = 1.1
		MOVE
		` + similar + `
		a: Run select set_config($1, $2, false) <- pg_trgm.similarity_threshold 6.666666e-1 | Sync
		MOVE
		` + similar + `
		a: Query select set_limit(0.4); reset random_page_cost
		MOVE
		a: Query select set_config('pg_trgm.similarity_threshold', (2 / 3.0)::text, false)
		b: Query begin; select txid_current() > 0
		` + similar,
	"a real setting from stored code": `
		r: Query create extension pg_trgm
		a: Query create function tune() returns void language plpgsql as $$ begin set pg_trgm.similarity_threshold = 0.50000001; end $$
		a: Query create function tuned() returns text language sql return set_config('pg_trgm.similarity_threshold', '0.50000001', false)
		a: Query select tune()
		b: Query begin; select txid_current() > 0
		a: Query select 'abc' % 'abcd', txid_current() > 0
		a: disconnect
		b: Query commit
		c: Query select tuned() > ''
		b: Query begin; select txid_current() > 0
		c: Query select 'abc' % 'abcd', txid_current() > 0`,
	"a real setting that code reads from a row": `
		r: Query create extension pg_trgm
		a: Query insert into t values (1, '0.5000001')
		a: Query create function tune() returns void language plpgsql as $$ declare x text; begin x := (select v from t); perform set_config('pg_trgm.similarity_threshold', x, false); end $$
		a: Query create function limit_it() returns real language sql return set_limit((select v::real from t))
		a: Query create function loosen(x text) returns text language sql as $$ select set_config('pg_trgm.similarity_threshold', x, false) $$
		a: disconnect` + keepsDigits("tune()") + keepsDigits("limit_it()") + keepsDigits("loosen(v) > '' from t") + keepsDigits("set_limit(v::real) from t"),
	"a real setting that is computed for a wrapper": `
		r: Query create extension pg_trgm
		a: Query create function tune(x real) returns real language plpgsql as $$ begin return set_limit(x); end $$
		a: Query create function above(x real) returns real language plpgsql as $$ begin return tune((x + 0.0000001)::real); end $$
		a: Query create function by_variable(x real) returns real language plpgsql as $$ declare y real := x + 0.0000001; begin return tune(y); end $$
		a: Query create function in_place(x real) returns real language plpgsql as $$ begin x := x + 0.0000001; return tune(x); end $$
		a: Query create function stored(x real) returns real language sql return tune((x + 0.0000001)::real)
		a: Query create function fixed(x real) returns real language sql as $$ select tune(0.5000001) $$
		a: Query create function set_var(k text, v text) returns text language sql as $$ select set_config(k, v, false) $$
		a: disconnect` + keepsDigits("above(0.5)") + keepsDigits("tune(x => (0.5 + 0.0000001)::real)") + keepsDigits("by_variable(0.5)") +
		keepsDigits("in_place(0.5)") + keepsDigits("stored(0.5)") + keepsDigits("fixed(0.5)") +
		keepsDigits("set_var('pg_trgm.similarity_threshold', (0.5 + 0.0000001)::text) > ''"),
	"a real setting that wrappers hand on": `
		r: Query create extension pg_trgm
		a: Query create function tune(x real) returns real language plpgsql as $$ begin return set_limit(x); end $$
		a: Query create function search(q text, x real) returns real language plpgsql as $$ begin return tune(x) + length(q); end $$
		a: Run select search('%' || lower($1) || '%', 0.4) <- abc | Sync
		MOVE
		a: Query select show_limit(), txid_current() > 0`,
	"a real setting that code puts back": `
		r: Query create extension pg_trgm
		a: Query create function search() returns void language plpgsql as $$ declare was real := show_limit(); begin perform set_limit(0.4); perform set_limit(was); end $$
		a: Query select search()
		MOVE
		a: Query select show_limit(), txid_current() > 0`,
	"the snapshot of a block that begins with a kept cursor's FETCH": `
		r: Query declare c cursor with hold for select 'ab'::bytea from generate_series(1, 9)
		r: Query begin isolation level repeatable read
		r: Parse - fetch c | Bind - - =>binary | Execute - | Sync
		r: Parse - fetch c | Bind - - =>binary | Execute - | Sync
		a: Query insert into t values (1)
		r: Query select count(*), current_setting('transaction_isolation') from t; commit
		r: Query begin isolation level repeatable read; set local work_mem = '9MB'; fetch c
		a: Query insert into t values (2)
		r: Query select count(*), current_setting('work_mem') from t; commit
		r: Query begin isolation level repeatable read; set local bytea_output = escape; fetch c
		a: Query insert into t values (3)
		r: ?0A000 Query select count(*) from t
		r: disconnect`,
	"the snapshot of a block that begins with CHECKPOINT or CLOSE": `
		r: Query declare c cursor with hold for select 1
		r: Query begin isolation level repeatable read
		r: Query checkpoint
		a: Query insert into t values (1)
		r: Query lock t; select count(*) from t; commit
		r: Query begin isolation level repeatable read
		r: Run close c | Sync
		a: Query insert into t values (2)
		r: Query lock t; select count(*) from t; commit`,
	"a failed statement that is not understood": `
		a: Query select setseed(0.5), 1 / (random() * 0)::int
		b: Query begin; select txid_current() > 0
		a: Query select random()
		a: disconnect
		b: disconnect
		c: Query select setseed(0.5) from nowhere
		c: Run select setseed(0.5) from nowhere | Sync
		c: Query selec
		MOVE
		c: Query select 1`,
	"a setting that takes a role's rights": `
		r: Query create role loader; grant set on parameter session_replication_role, plpgsql.variable_conflict to loader; grant loader to clerk; alter role clerk noinherit
		r: Query revoke loader from clerk; grant loader to clerk
		a: Query set role loader
		a: Query set session_replication_role = replica
		b: Query set role loader; set session_replication_role = local; set plpgsql.variable_conflict = use_column; reset role
		c: Query select current_user, current_setting('session_replication_role'), txid_current() > 0
		MOVE
		a: Query select current_user, current_setting('session_replication_role'), txid_current() > 0
		b: Query select current_user, current_setting('session_replication_role'), current_setting('plpgsql.variable_conflict'), txid_current() > 0
		c: Query select current_user, current_setting('session_replication_role'), txid_current() > 0
		c: Query set session_replication_role = replica
		d: connect session_replication_role=replica
		r: Query alter role clerk inherit`,
	"closed views": `
		r: Query revoke select on pg_locks, pg_cursors from public` + hardened + `
		c: Query declare c cursor with hold for select 1
		MOVE
		a: Query select 1
		c: Query fetch c
		r: Query grant select on pg_locks, pg_cursors to public`,
	"closed functions": `
		a: Query create function tune() returns void language plpgsql as $$ begin set geqo = off; end $$
		r: Query revoke execute on function pg_lock_status, pg_show_all_settings from public` + hardened + `
		c: Query select tune()
		c: Query show geqo
		r: Query grant execute on function pg_lock_status, pg_show_all_settings to public`,
	"a closed module": `
		r: Query revoke usage on language plpgsql from public; create extension pgcrypto; revoke execute on all functions in schema public from public
		a: Query select setting from pg_settings where name = 'max_index_keys'
		r: Query grant usage on language plpgsql to public`,
	"a constant whose name has come to mean another object": `
		r: Query create role passing; set role alice; create type mood as enum ('up', 'down'); create table facts (who regrole, how mood)
		a: Parse s insert into facts values ('passing', 'up') returning who::text, how | Call s | Sync
		SERVER: Query alter role passing rename to passed; create role passing
		b: Parse s insert into facts values ('passing', 'up') returning who::text, how | Sync
		b: Call s | Sync
		SERVER: Query alter type mood rename value 'up' to 'old'; alter type mood rename value 'down' to 'up'
		c: Parse s insert into facts values ('passing', 'up') returning who::text, how | Call s | Sync`,
	"a dialect that is switched within a block": `
		a: Query create function tab() returns int language plpgsql as $$ begin return length('a\tb'); end $$
		a: Query create function legacy() returns int language sql set standard_conforming_strings = off set escape_string_warning = off return tab()
		MOVE
		b: Query select tab(), txid_current() > 0
		c: Query begin; insert into t values (1)
		c: ?40001 Query select legacy()
		c: Query rollback
		c: Query begin; insert into t values (1)
		c: Query select legacy(); commit`,
	"a system view's namesakes": `
		a: ?0A000 Query create temp table pg_locks as select 7 as pid; select pid from pg_locks
		b: Query create table pg_stat_ssl as select 7 as pid
		b: Query begin; set local search_path = public, pg_catalog
		b: ?0A000 Query select pid from pg_stat_ssl`,
	"a kept cursor's arrays without array_nulls": `
		a: Query declare c cursor with hold for select array['a', null, 'NULL'], array[n, null] from generate_series(1, 4) n
		a: Query set time zone 'Asia/Tokyo'
		a: Query begin; fetch c; show array_nulls; commit
		a: Query begin; set array_nulls = off; fetch c; show array_nulls; commit
		MOVE
		a: Run fetch c | Sync
		a: Query select count(*) from pg_cursors where name = 'c'
		a: Query fetch c; show array_nulls`,
	"a role from the startup packet, and another session user": `
		r: disconnect
		r: connect role=clerk
		r: Query set session authorization alice
		r: Query select current_user, session_user, txid_current() > 0
		r: Run set session authorization pg_monitor | Sync
		r: Query select current_user, session_user
		r: Query reset session authorization
		r: Query select current_user, session_user
		r: Query begin; set local session authorization alice; select current_user; commit
		r: Query select current_user, session_user`,
	"a kept cursor that is listed and then rolled back": `
		a: Query declare c scroll cursor with hold for select generate_series(1, 9)
		a: Query fetch c
		a: Query begin; insert into t values (1); savepoint s; select count(*) from pg_cursors where name = 'c'
		a: Query rollback to s; fetch c
		a: Query savepoint u; select count(*) from pg_cursors where name = 'c'; release u; savepoint v; rollback to v
		a: Query rollback
		MOVE
		a: Query fetch c
		a: Query begin; insert into t values (1); select count(*) from pg_cursors where name = 'c'; fetch c; commit
		a: Query fetch c
		a: disconnect
		b: Query declare c cursor with hold for select generate_series(1, 9)
		b: Query begin; insert into t values (1); select count(*) from pg_cursors where name = 'c'; fetch c; rollback
		b: ?34000 Query fetch c
		c: Query declare c cursor with hold for select generate_series(1, 9)
		c: Query begin; insert into t values (1); select count(*) from pg_cursors where name = 'c'
		c: Close P c | Sync
		c: Query rollback
		c: Query fetch c`,
	"a kept cursor's name outside a block": `
		a: Query declare c cursor with hold for select 1
		a: Query declare c cursor for select 1
		a: Run declare c cursor for select 1 | Sync
		a: Query select 1; declare c cursor for select 1
		a: Query fetch c`,
}

func TestStateIsReadBackOrItsUseFails(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		primary := r.cluster.PrimaryNode(t).DSN
		for name, script := range readBackScripts {
			t.Run(name, func(t *testing.T) {
				direct, proxied := newStage(t, r.direct), newStage(t, r.proxies[0])
				for line := range strings.Lines(strings.TrimSpace(script)) {
					switch client, text, _ := strings.Cut(strings.TrimSpace(line), ": "); client {
					case "MOVE":
						pgtest.Connect(t, primary).Terminate(t, r.cluster, alicesIdle)
					case "SERVER":
						pgtest.Exec(t, pgtest.As(t, r.direct, "boss"), strings.TrimPrefix(text, "Query "))
						pgtest.Exec(t, primary, strings.TrimPrefix(text, "Query "))
					default:
						code := "none"
						if text[0] == '?' {
							code, text, _ = strings.Cut(text[1:], " ")
						}
						step := pgtest.Step{Client: client, Text: text}
						if want, got := do(t, direct, step), do(t, proxied, step); !slices.Equal(got.Brief(), want.Brief()) && got.Failure() != "ERROR "+code {
							t.Error(difference(step, got, want))
						}
					}
				}
			})
		}
	})
}

// These are about errors and reloads, which the scripts cannot compare.
func TestWhatOnlyTheServerCanTell(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 10)
		primary := cluster.PrimaryNode(t).DSN
		t.Run("the routine by which a driver knows to prepare again", func(t *testing.T) {
			conn, err := pgconn.Connect(t.Context(), dsn)
			testkit.Must(t, err)
			defer conn.Close(t.Context())
			err = conn.ExecPrepared(t.Context(), "gone", nil, nil, nil).Read().Err
			if e, is := errors.AsType[*pgconn.PgError](err); !is || e.Routine != "FetchPreparedStatement" {
				t.Errorf("got %#v", err)
			}
		})
		t.Run("a type that only a Parse names", func(t *testing.T) {
			oid := pgtest.Exec(t, dsn, "create domain size as text check (set_config('work_mem', value, false) is not null)", "select 'size'::regtype::oid")[0]
			client := pgtest.Connect(t, dsn)
			got, err := client.Do("Parse - (" + oid + ") select $1 is null | Bind - - 9MB | Execute - | Sync")
			if testkit.Must(t, err); got.Failure() != "ERROR 0A000" {
				t.Errorf("got\n%s", got)
			}
			wantRows(t, client, "Parse - ("+oid+") select $1::size | Bind - - 9MB | Execute - | Sync", "9MB")
		})
		t.Run("a role that was taken, and has given its name to another", func(t *testing.T) {
			// The tables have the proxy read the catalog.
			pgtest.Exec(t, dsn, "create role tenant; create role steady", "create table before_rename ()")
			renamed, steady := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
			renamed.Exec(t, "set role tenant")
			steady.Exec(t, "set role steady")
			pgtest.Exec(t, dsn, "alter role tenant rename to former; create role tenant", "create table after_rename ()", "table after_rename")
			if got, err := renamed.Do("Query select current_user"); err == nil && got.Failure() != "FATAL 08006" {
				t.Errorf("got\n%s", got)
			}
			wantRows(t, steady, "Query select current_user", "steady")
		})
		for i, take := range []string{"Query set role %s", "Run set session authorization %s | Sync"} {
			t.Run("a role that is dropped and made again", func(t *testing.T) {
				name := fmt.Sprint("Lodger é ", i)
				quoted := `"` + name + `"`
				pgtest.Exec(t, dsn, "create role "+quoted)
				former, namesake := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
				wantRows(t, former, fmt.Sprintf(take, quoted))
				pgtest.Exec(t, primary, "drop role "+quoted+"; create role "+quoted)
				wantRows(t, namesake, fmt.Sprintf(take, quoted))
				if got, err := former.Do("Query select current_user where txid_current() > 0"); err == nil && got.Failure() == "" {
					t.Errorf("got\n%s", got)
				}
				wantRows(t, namesake, "Query select current_user where txid_current() > 0", quoted)
			})
		}
		t.Run("a kept cursor after a reload", func(t *testing.T) {
			client := pgtest.Connect(t, dsn)
			client.Exec(t, "declare c scroll cursor with hold for select 'ab'::bytea")
			pgtest.Exec(t, dsn, "alter system set bytea_output = escape", "select pg_reload_conf()")
			awaitRow(t, pgtest.Connect(t, primary), "show bytea_output", "escape")
			awaitRow(t, client, "fetch first c", "ab")
		})
		t.Run("a kept cursor as soon as its session sees a reload", func(t *testing.T) {
			client, server := pgtest.Connect(t, dsn), pgtest.Connect(t, primary)
			for _, form := range []string{"hex", "escape", "hex"} {
				client.Exec(t, "declare c cursor with hold for select 'ab'::bytea")
				client.Exec(t, "begin; select txid_current()")
				server.Exec(t, "alter system set bytea_output = "+form)
				server.Exec(t, "select pg_reload_conf()")
				awaitRow(t, client, "show bytea_output", form)
				wantRows(t, client, "Query fetch c", client.Exec(t, "select 'ab'::bytea")...)
				client.Exec(t, "close c; commit")
			}
		})
		t.Run("a variable's type without the event trigger", func(t *testing.T) {
			server := pgtest.Connect(t, primary)
			server.Exec(t, "alter database app set holdfast.event_trigger = off")
			awaitRow(t, server, "select count(*) from pg_event_trigger", "0")
			pgtest.Exec(t, dsn, `create table prices (n numeric(20, 0));
				create function price() returns numeric language plpgsql as $$ declare v prices.n%type := 1.111111111; begin return v; end $$`)
			for scale := range 8 {
				client := pgtest.Connect(t, dsn)
				server.Exec(t, fmt.Sprintf("alter table prices alter n type numeric(20, %d)", scale+1))
				wantRows(t, client, "Query select price() where txid_current() > 0", "1.1"+strings.Repeat("1", scale))
			}
		})
		t.Run("a login that lacks a right", func(t *testing.T) {
			pgtest.Exec(t, dsn, "create role guest login password 'secret'; revoke execute on function pg_stat_get_backend_start from public")
			_, err := pgconn.Connect(t.Context(), pgtest.As(t, dsn, "guest"))
			if e, is := errors.AsType[*pgconn.PgError](err); !is || e.Code != "42501" || !strings.Contains(e.Message, "pg_stat_get_backend_start") {
				t.Errorf("got %v", err)
			}
		})
	})
}

func awaitRow(t *testing.T, client *pgtest.Client, sql, want string) {
	t.Helper()
	testkit.Eventually(t, sql+" gives "+want, func() error {
		if got := client.Exec(t, sql); !slices.Equal(got, []string{want}) {
			return fmt.Errorf("it gives %q", got)
		}
		return nil
	})
}
