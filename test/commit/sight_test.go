package commit

import (
	"strings"
	"testing"

	"holdfast/test/pgtest"
)

// The role slot0 keeps in its schema what pins any session that can find it.
const lodgersSchema = `create schema slot0 authorization slot0; create table jobs (id serial); create table late (id int);
create function slot0.same(point, json) returns bool language sql as 'select setseed(0) is null';
create operator slot0.= (leftarg = point, rightarg = json, function = slot0.same);
create function slot0.now(int) returns void language sql as 'select setseed(0)';
create function stamp() returns trigger language plpgsql as $$ begin perform now(); return new; end $$;
create constraint trigger stamp after insert on late initially deferred for each row execute function stamp();
create function lead(path text) returns text language sql as $$ select set_config('search_path', path, true) $$`

func TestAnotherRolesObjectsPinOnlyThoseWhoCanFindThem(t *testing.T) {
	cases := []struct {
		name, steps string
		pinned      bool
	}{
		{"a read", "Query select now() is null; select 1", false},
		{"a prepared statement", "Parse s select now() | Sync\nCall s | Sync\nQuery set search_path = public\nCall s | Sync", false},
		{"a trigger", "Query insert into late values (1)", false},
		{"another path and role", "Query begin; set local search_path = public; set local role slot1; select 1\nRun select 2 | Sync\nQuery commit", false},
		{"a bound path", "Run select set_config('search_path', $1, true) <- public | Run select 1 | Sync", false},
		{"a cursor", "Query begin\nQuery select 1\nQuery declare c cursor for select 1\nQuery commit", false},

		{"its schema", "Query set search_path = slot0\nQuery select 1", true},
		{"its role", "Query set role slot0\nRun select 1 | Sync", true},
		{"in the same Query", "Query set local search_path = slot0; select 1", true},
		{"in a block", "Query begin\nQuery set local role slot0\nQuery select 1\nQuery commit", true},
		{"as a bound path", "Run select set_config('search_path', $1, true) <- slot0 | Run select 1 | Sync", true},
		{"by a function", "Query begin\nQuery select lead(lower('SLOT0'))\nQuery select 1\nQuery commit", true},
		{"after a Parse", "Parse s select 1 | Sync\nCall s | Sync\nQuery set search_path = slot0\nCall s | Sync", true},
		{"after a PREPARE", "Query prepare p as select 1\nQuery execute p\nQuery set search_path = slot0\nQuery execute p", true},
		{"ahead of a deferred trigger", "Query begin\nQuery insert into late values (1)\nQuery set local search_path = slot0\nQuery commit", true},
	}
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, lodgersSchema, "grant all on late to public")
		var clients []*pgtest.Client
		for _, c := range cases {
			client := pgtest.Connect(t, r.DSN(0))
			for step := range strings.SplitSeq(c.steps, "\n") {
				if _, err := client.Must(step); err != nil {
					t.Fatal(c.name, step, err)
				}
			}
			clients = append(clients, client)
		}
		stranger := pgtest.Connect(t, r.slotDSN(t, 1)) // whose path is not known, but who may not use that schema
		stranger.Exec(t, "begin", "select lead(lower('SLOT0'))", "select 1", "commit")
		admin.Exec(t, "grant usage on schema slot0 to slot2")
		guest := pgtest.Connect(t, r.slotDSN(t, 2))
		guest.Exec(t, "set search_path = slot0", "select 1")
		open := pgtest.Connect(t, r.DSN(0))
		open.Exec(t, "begin", "insert into jobs default values returning id")
		r.KillPrimary(t)
		interrupted{want: replayed}.finish(t, open)
		stranger.Exec(t, "select txid_current()")
		if replies, err := guest.Do("Query select txid_current()"); err == nil && replies.Failure() == "" {
			t.Error("a role that was given the schema has outlived its backend")
		}
		for i, c := range cases {
			replies, err := clients[i].Do("Query select txid_current()")
			if lost := err != nil || replies.Failure() != ""; lost != c.pinned {
				t.Errorf("%s: after the failover it gets %v\n%s", c.name, err, replies)
			}
		}
	})
}
