package commit

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

const (
	addDoc     = "with x as (insert into doc (v) values ('a') returning *) "
	addTwo     = "with x as (insert into doc (v) values ('a'), ('b') returning *) "
	withDocs   = "with x as (select * from doc order by v) "
	uuid7s     = "create table keyed (id uuid primary key default uuidv7(), v text, at timestamptz default now());"
	accounts   = "create table account (name text primary key, secret uuid default gen_random_uuid()); insert into account values ('Bob'), ('007'), ('1e3')"
	ownSecrets = "select count(distinct secret) = 4 from account"
	apiInsert  = `WITH pgrst_source AS (INSERT INTO "doc"("v") SELECT "pgrst_body"."v" FROM (SELECT $1::json AS json_data) pgrst_payload,
		LATERAL (SELECT CASE WHEN json_typeof(pgrst_payload.json_data) = 'array' THEN pgrst_payload.json_data ELSE json_build_array(pgrst_payload.json_data) END AS val) pgrst_uniform_json,
		LATERAL (SELECT * FROM json_to_recordset(pgrst_uniform_json.val) AS _("v" text, "at" timestamptz)) pgrst_body RETURNING "doc".*) `
	apiReply = `SELECT '' AS total_result_set, pg_catalog.count(_postgrest_t) AS page_total, array[]::text[] AS header, coalesce(json_agg(_postgrest_t), '[]')::character varying AS body,
		nullif(current_setting('response.headers', true), '') AS response_headers FROM (SELECT "doc".* FROM "pgrst_source" AS "doc") _postgrest_t`
)

// shaped is a transaction that is shown its new rows of doc by a query of x. The same query of what is stored must give the same.
func shaped(name, write, query string) generating {
	return generating{name: name, before: []string{"Run " + write + query + " <- =>binary | Sync"}, stored: "Run " + withDocs + query + " <- =>binary | Sync"}
}

var wrapped = []generating{
	{name: "an API server", stored: "Query with pgrst_source as (select * from doc order by v) " + apiReply,
		before: []string{"Run " + apiInsert + apiReply + ` <- [{"v":"a"},{"v":"b"}] | Sync`}},
	{name: "a row that is sent back", stored: "Query select doc::text from doc; select to_json(json_build_array(id)) from doc where false", before: []string{
		"Query with x as (insert into doc (v) values ('a') returning *) select (case when x is null then null else x end)::text from x",
		"Run with x as (select (str::doc).* from unnest($1::text[]) str) select to_json(json_build_array(x.id)) from x where false <- {\"(1,,a,2020-01-01)\"} | Sync"}},
	shaped("a row", addTwo, "select x from x"),
	shaped("rows in an array", addTwo, "select array_agg(x) from x"),
	shaped("JSON within a subquery", addTwo, "select coalesce(json_agg(root), '[]') from (select row_to_json((select e from (select b.id as key, b.u) e)) as root from x b) r"),
	shaped("jsonb that is edited", addDoc, `select jsonb_strip_nulls(to_jsonb(x) - 'v') || '{"n": 1}' || jsonb_build_object('m', 2) from x`),
	shaped("one object", addDoc, "select coalesce(json_agg(x) -> 0, 'null') from x"),
	shaped("sorted anew", addTwo, "select id from x order by id desc"),
	shaped("renamed", addTwo, "select to_json(y) from x y (u, id)"),
	shaped("a number in a text", addTwo, "select 'INV-' || lpad(id::text, 6, '0') || '-' || v, format('/docs/%s?v=%s', u, v) from x"),
	shaped("more JSON", addTwo, `select json_object_agg(v, jsonb_set(to_jsonb(x), '{v}', '1')) from x`),
	shaped("more text", addTwo, "select array_to_string(array_agg(to_char(id, 'FM0000')), ';'), json_agg(upper(u::varchar(40))) from x"),
	shaped("a subscript", addDoc, "select (array_agg(id::numeric))[1]::text from x"),
	{name: "SQL/JSON", needs18: true, stored: "Query select json_arrayagg(json_object('id': id, 'u': u) order by v) from doc",
		before: []string{"Query " + addTwo + "select json_arrayagg(json_object('id': id, 'u': u)) from x"}},
	shaped("arithmetic", addTwo, "select 2 * id + 1000, string_agg(u::text, ',') from x group by id order by id"),
	{name: "a parent and its children", stored: "Query select json_build_object('id', id, 'children', (select json_agg(c order by id) from child c)) from t", before: []string{
		`Query with p as (insert into t (v) values ('a') returning id), c as (insert into child (parent) select id from p, generate_series(1, 2) returning *)
			select json_build_object('id', p.id, 'children', (select json_agg(c) from c)) from p`}},
	{name: "a parent's id in its child", stored: "Query select child.id, t.id from child, t", before: []string{
		"Query with p as (insert into t (v) values ('a') returning id) insert into child (parent) select id from p returning *"}},
	{name: "joined to a table", admin: "insert into stamp values ('a')", stored: "Query select to_json(doc), s.v from doc, stamp s",
		before: []string{"Query " + addDoc + "select to_json(x), s.v from x join stamp s on s.v = x.v"}},
	{name: "an upsert in JSON", admin: "insert into t values (-1, 'b')", stored: "Query select json_agg(t order by v) from t",
		before: []string{"Query with t as (insert into t (v) values ('a'), ('b'), ('c') on conflict (v) do update set n = 1 returning *) select json_agg(t) from t"}},
	{name: "an update in JSON", admin: "insert into doc (v) values ('a')", stored: "Query select to_jsonb(doc) from doc",
		before: []string{"Query with x as (update doc set u = gen_random_uuid(), at = now() returning *) select to_jsonb(x) from x"}},
	{name: "calls in JSON", before: []string{"Query select json_build_object('id', nextval('s'), 'u', gen_random_uuid(), 'at', now())"}, holds: "select nextval('s') > 1"},
	{name: "a call in a CTE", stored: allOfT, before: []string{"Query with k as (select nextval('s') n) insert into t (id) select n from k returning id"}},
	{name: "read back in JSON", stored: "Query select json_agg(doc) from doc", before: []string{"Query insert into doc (v) values ('a')", "Query select json_agg(d) from doc d where v = 'a'"}},
	{name: "lastval in JSON", stored: "Query select json_build_array(id) from t", before: []string{"Query insert into t (v) values ('a')", "Query select json_build_array(lastval())"}},

	{name: "new", needs18: true, stored: "Query select null, null, null, null, * from doc", before: []string{"Query insert into doc (v) values ('a') returning old.*, new.*"}},
	{name: "new by another name", needs18: true, stored: "Query select null, to_json(doc) from doc",
		before: []string{"Run with x as (insert into doc (v) values ($1) returning with (old as new, new as n) new.id, to_json(n)) select * from x <- a | Sync"}},
	{name: "uuidv7", needs18: true, admin: uuid7s, stored: "Query select id from keyed where v < 'c' order by v",
		before: []string{"Query insert into keyed (v) values ('a'), ('b') returning id"}, after: []string{"Query insert into keyed (v) values ('c')"},
		holds: "select array_agg(v order by id) = '{a,b,c}' and bool_and(uuid_extract_timestamp(id) >= date_trunc('milliseconds', at)) from keyed"},
	{name: "uuidv7 sorted anew", needs18: true, admin: uuid7s, holds: "select array_agg(v order by id) = '{a,b}' from keyed", stored: "Query select id from keyed order by id desc",
		before: []string{"Query with x as (insert into keyed (v) values ('a'), ('b') returning id) select id from x order by id desc"}},
}

// stamped makes a table with one row, whose trigger runs some code.
func stamped(table, code, clauses string) string {
	return strings.ReplaceAll(`create table @ (id serial primary key, v text, at timestamptz); insert into @ values (-1, 'old');
		create function stamp_@() returns trigger language plpgsql `+clauses+` as $$ begin `+code+`; return new; end $$;
		create trigger stamp before insert or update on @ for each row execute function stamp_@();`, "@", table)
}

var stamping = []generating{
	{name: "updated_at", admin: stamped("post", "new.at = NOW()", ""), stored: "Query select * from post order by id",
		before: []string{"Query update post set v = 'a' where id = -1 returning *", "Query insert into post (v) values ('b') returning *"}},
	{name: "updated_at, bound", admin: stamped("page", "null", "") + `create or replace function stamp_page() returns trigger language plpgsql security definer
			as $$ declare _new record; begin _new := new; _new."at" = transaction_timestamp(); return _new; end $$`,
		before: []string{"Parse s update page set v = $1 where id = -1 returning at | Sync", "Call s a =>binary | Sync"}, after: []string{"Call s b =>binary | Sync"},
		stored: "Run select at from page, generate_series(1, 2) <- =>binary | Sync"},
	{name: "updated_at, read back", admin: stamped("note", "new.at := now()", ""), stored: "Query select to_json(note) from note",
		before: []string{"Query update note set v = 'a' where id = -1; select to_json(note) from note"}},
	{name: "an unseen trigger agrees with now", admin: stamped("audit", "insert into stamp values ('a', now())", ""), holds: oneTime,
		before: []string{showTime}, after: []string{"Query update audit set v = 'a' where id = -1"}},
	{name: "the path is put back", admin: stamped("memo", "new.at := now(); if new.v = 'bad' then raise 'no'; end if", ""),
		before: []string{`Query set search_path = "$user", pg_catalog`, "Query update memo set v = 'a' where id = -1 returning at, 'x'",
			"Query savepoint a", "Query update memo set v = 'bad' where id = -1", "Query rollback to a", "Query select current_schema() = current_user, current_setting('search_path')"},
		after: []string{"Run update memo set v = 'b' where id = -1 | Sync", "Query show search_path"},
		holds: `select current_setting('search_path') = '"$user", pg_catalog' and at is not null and v = 'b' from memo`},
	{name: "a function's time", admin: "create function record() returns timestamptz language plpgsql as $$ begin insert into stamp values ('a', now()); return now(); end $$",
		before: []string{"Run select record() | Sync"}, stored: "Query select at from stamp"},

	{name: "a trigger with its own path", refused: replay.HiddenClock, admin: stamped("pinned", "new.at := now()", "set search_path = ''"),
		before: []string{showTime, "Query update pinned set v = 'a' where id = -1"}},
	{name: "a trigger that names pg_catalog", refused: replay.HiddenClock, admin: stamped("spelt", "new.at := greatest(now(), pg_catalog.now())", ""),
		before: []string{showTime, "Query update spelt set v = 'a' where id = -1"}},
	{name: "a trigger that asks for its schema", refused: replay.HiddenClock, admin: stamped("placed", "new.at := now(); new.v := current_schema()", ""),
		before: []string{showTime, "Query update placed set v = 'a' where id = -1"}},
	{name: "a deferred trigger's time", refused: replay.HiddenClock, before: []string{showTime, "Query insert into later values (1)"},
		admin: `create table later (n int); create function log_later() returns trigger language plpgsql as $$ begin insert into stamp values ('a', now()); return new; end $$;
			create constraint trigger log after insert on later initially deferred for each row execute function log_later()`},
	{name: "a read that starts at its Bind", refused: replay.HiddenClock, before: []string{showTime, "Run select from stamp where at > cutoff() | Sync"},
		admin: "create function cutoff() returns timestamptz language plpgsql stable as 'begin return now(); end'"},
	{name: "an inlined function's time", refused: replay.HiddenClock, before: []string{showTime, "Run insert into stamp values ('a', moment()) | Sync"},
		admin: "create function moment() returns timestamptz language sql stable as 'select now()'"},
}

// A replay can come before anything that its new primary's agent does.
func TestAStandbyIsReadyToLendTheClock(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		for _, node := range r.Standbys(t) {
			testkit.Eventually(t, node.Name+" has the secret", func() error {
				if pgtest.Exec(t, node.DSN, "select 1 from pg_ls_dir('pg_stat_tmp') file where file = 'holdfast_ddl'") == nil {
					return errors.New("not yet")
				}
				return nil
			})
		}
	})
}

func TestTheClockIsLentOnlyWhereItIsInstalled(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin, client := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, valuesSchema+stamped("post", "new.at := now()", ""), "alter database app set holdfast.event_trigger = off")
		testkit.Eventually(t, "the schema is gone", func() error {
			if admin.Exec(t, "select from pg_namespace where nspname = '"+probe.ClockSchema+"'") != nil {
				return errors.New("not yet")
			}
			return nil
		})
		client.Exec(t, "begin", strings.TrimPrefix(showTime, "Query "))
		r.KillPrimary(t)
		generating{after: []string{"Query update post set v = 'a' where id = -1"}, refused: replay.HiddenClock}.finish(t, client, nil)
	})
}

// In each of these, the reply has something that looks like the new id, and is not.
var lookalikes = []generating{
	{name: "the greater of two", holds: "select id <> 1000 from doc", before: []string{insertOne, "Query " + addDoc + "select greatest(id, 1000) from x"}},
	{name: "a key that comes twice", holds: "select id <> 1000 from doc", before: []string{insertOne, "Query " + addDoc + "select to_jsonb(y) from (select id, 1000 as id from x) y"}},
	{name: "a key that is overwritten", holds: "select id <> 1000 from doc", before: []string{insertOne, "Query " + addDoc + `select jsonb_build_object('id', id) || '{"id": 1000}' from x`}},
	{name: "a key that is removed", holds: "select id <> 1000 from doc", before: []string{insertOne, "Query " + addDoc + `select '{"id": 1000}' || (jsonb_build_object('id', id) - 'id') from x`}},
	{name: "an inner name", admin: "insert into child (parent) values (1)", holds: "select id <> 1 from doc", before: []string{"Query " + addDoc + "select (select id from child) from x"}},
	{name: "a column named like the row", admin: "create view named as select '(1000,)'::text x", holds: "select id <> 1000 from doc", before: []string{"Query " + addDoc + "select x from x, named"}},
	{name: "a merged column", holds: "select id <> 1000 from doc", before: []string{"Query " + addDoc + "select id from x right join (select 1000 id) y using (id)"}},
	{name: "a text that can be cut in two ways", refused: replay.RepliesDiffer, before: []string{"Query " + addDoc + "select id::text || left('5', 2 - length(id::text)) from x"}},
	{name: "a text that is cut short", admin: "alter sequence doc_id_seq restart 1234567", holds: "select id > 1234567 from doc", before: []string{"Query " + addDoc + "select lpad(id::text, 2, '0') from x"}},
	{name: "a key in lower case", admin: accounts, holds: ownSecrets,
		before: []string{insertOne, "Query insert into account values ('bob')", "Query select lower(name), secret from account where name = 'Bob'"}},
	{name: "a key as a number", admin: accounts, holds: ownSecrets,
		before: []string{insertOne, "Query insert into account values ('7')", "Query select name::int, secret from account where name = '007'"}},
	{name: "a number as a key", admin: accounts, holds: ownSecrets,
		before: []string{insertOne, "Query insert into account values (1e3)", "Query select * from account where name = '1e3'"}},
	{name: "a key that is stripped", holds: "select id <> 1000 from doc",
		before: []string{insertOne, "Query " + addDoc + "select json_strip_nulls(json_build_object('id', 1000, 'id', case when false then id end)) from x"}},
	{name: "a user's function", holds: "select id <> 1000 from doc", before: []string{"Query " + addDoc + "select array_to_json(id) from x"},
		admin: "create function array_to_json(int8) returns json language sql as $$ select '1000'::json $$"},
	{name: "some of an update's rows", admin: "insert into doc (v) values ('a'), ('b')", refused: replay.ShowsGenerated,
		before: []string{"Query with x as (update doc set u = gen_random_uuid() returning u) select u from x limit 1"}},
	{name: "some of an update's rows, as text", admin: "insert into doc (v) values ('a'), ('b')", refused: replay.ShowsGenerated,
		before: []string{"Query with x as (update doc set u = gen_random_uuid() returning *) select string_agg(case when v = 'a' then u::text end, ',') from x"}},
	{name: "some of an insert's rows", refused: replay.ShowsGenerated, before: []string{"Query " + addTwo + "select id from x where v = 'b'"}},
	{name: "given and drawn ids, sorted", refused: replay.ShowsGenerated,
		before: []string{"Query with x as (insert into t values (default, 'a'), (-5, 'b') returning id) select id from x order by id"}},
	{name: "a descending sequence, sorted", admin: "alter sequence doc_id_seq increment -1 restart 900", refused: replay.ShowsGenerated, before: []string{"Query " + addTwo + "select id from x order by id"}},
	{name: "a bound row says now", refused: replay.HiddenClock, before: []string{showTime, "Run insert into stamp select (s::stamp).* from unnest($1::text[]) s <- {\"(a,n\\\\ow)\"} | Sync"}},
	{name: "bound text says now", refused: replay.HiddenClock, before: []string{showTime, "Run insert into stamp select ($1::text::stamp).* <- (a,now) | Sync"}},
	{name: "old", needs18: true, admin: "insert into t values (-1, 'b')", holds: "select count(*) = 2 and max(id) > 0 from t",
		before: []string{"Query insert into t (v) values ('b'), ('a') on conflict (v) do update set n = 1 returning old.id"}},
	{name: "an unseen uuidv7 came first", needs18: true, admin: uuid7s + "create function log() returns void language sql as 'insert into keyed (at) values (null)'", refused: replay.ValuesReordered,
		before: []string{"Query select log()", "Query insert into keyed default values returning id"}},
}

// In these, one list of VALUES may be several rows, or a text may mean something else once it is written anew.
var rewritings = []generating{
	{name: "escapes", before: []string{`Query insert into t (v) values (U&'\20AC' || E'\\303' || '\xff') returning id`}, stored: allOfT, holds: `select v = '€\303\xff' from t`},
	{name: "a set in a subquery", before: []string{"Query insert into t (v) values (array(select unnest('{a,b}'::text[]))) returning id"}, stored: allOfT},
	{name: "a set in VALUES, behind a row limit", refused: replay.ShowsGenerated,
		before: []string{"Parse - insert into t (v) values (unnest('{a,b}'::text[])) on conflict do nothing returning id | Bind - - | Execute - 1 | Sync"}},
	{name: "a set that is written as a field", refused: replay.ShowsGenerated,
		before: []string{"Query with x as (insert into doc (v) values (('{a,b}'::text[]).unnest) returning u) select u from x limit 1"}},
	{name: "a set from an operator", refused: replay.HiddenCurrval, before: []string{insertOne, "Query insert into child (parent) values (#^# 2)", "Query select lastval()"},
		admin: "create function up_to(int) returns setof int language plpgsql as 'begin return query select generate_series(1, $1); end'; create operator #^# (rightarg = int, function = up_to)"},
	{name: "a set beside a UUID in FROM", refused: replay.RepliesDiffer, before: []string{
		"Parse - insert into doc (u, v) select u, v from (select gen_random_uuid() u, unnest('{a,b}'::text[]) v) j returning u | Bind - - | Execute - 1 | Sync"}},
	{name: "an unseen draw whose portal is run again", refused: replay.ValuesReordered,
		before: []string{"Parse - insert into t (v) values ('0') returning v | Bind p - | Execute p 9 | Sync", "Execute p | Sync", insertOne}},
	{name: "an unseen draw whose portal ends later", refused: replay.ValuesReordered,
		before: []string{"Parse - insert into t (v) values ('0') returning v | Bind p - | Execute p 1 | Sync", "Execute p | Sync", insertOne}},
	{name: "an escape in another encoding", refused: replay.ShowsGenerated,
		before: []string{"Query set client_encoding = latin1", `Query insert into t (v) values (E'caf\u00e9') returning id`}},
	{name: "an escape for bytes", refused: replay.HiddenClock, before: []string{`Query insert into t (v) values (E'caf\303\251') returning id`}},
}

func TestReplayFindsValuesWithinReplies(t *testing.T) {
	replayEach(t, slices.Concat(wrapped, lookalikes, stamping, rewritings))
}
