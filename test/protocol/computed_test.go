package protocol

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func wantPinned(t *testing.T, dsn string, want int) {
	t.Helper()
	if pinned := pgtest.Exec(t, strings.Replace(dsn, "/app", "/holdfast", 1), "show pinned"); len(pinned) != want {
		t.Fatalf("these are pinned: %v, want %d", pinned, want)
	}
}

func TestSettingsThatAreBothSetAndReadByComputedNames(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 8)
		pgtest.Exec(t, dsn, `create function set_var(name text, value text) returns text language sql as $$ select set_config('var.' || name, value, true) $$;
			create function set_vars(vars json) returns void language plpgsql as $$ begin perform set_var(key, value) from json_each_text(vars); end $$;
			create function get_var(name text) returns text language plpgsql stable as $$ begin return current_setting('var.' || name, true); end $$;
			create view me as select get_var('a') a, get_var('b') b;
			create function third() returns text language plpgsql as $$ begin return get_var('c'); end $$`)
		session := func() pair {
			pgtest.Exec(t, dsn, `select set_vars('{"a": "x", "b": "x", "c": "x", "d": "x", "e": "x"}')`)
			return connectPair(t, dsn, cluster.PrimaryNode(t).DSN)
		}
		const setA, each = `Query select set_vars('{"a": "1"}')`, "Query select n, get_var(n) from unnest('{a,b,d,e}'::text[]) n"
		for _, steps := range [][]string{
			{setA, "Query begin", setA, "Query table me", "Query select third()", "Query commit", "Query table me"},
			{"Query select set_var('d', '1')", "Query select get_var('d'), get_var('e')", each},
			{"Run select set_var($1, '1') <- e | Sync", "Run select get_var($1) <- e | Sync", "Run select get_var($1) <- d | Sync", each},
			{setA, "Query select nullif(current_setting('var.' || n, true), '') from unnest('{a,b}'::text[]) n"},
		} {
			p := session()
			for _, step := range steps {
				p.agree(t, step)
				session().close()
			}
		}
		wantPinned(t, dsn, 0)

		// Neither name is known, so the session keeps a backend that has had no other's.
		for i, read := range []string{each, "Run select n, current_setting('var.' || n, true) from unnest('{a,b}'::text[]) n | Sync"} {
			p := session()
			p.agree(t, "Query begin", setA, read, "Query commit")
			session().close()
			p.agree(t, read, `Query select set_vars('{"b": "1"}')`, read)
			wantPinned(t, dsn, i+1)
		}
		p := session()
		p.agree(t, setA)
		if got, err := p.proxied.Do(each); err != nil || got.Failure() != "ERROR 55000" {
			t.Errorf("a read of names that were left on another backend got %v and\n%s", err, got)
		}
	})
}

// The trigger is refint's under another name. It queries a view, which makes the settings.
func TestASessionKeepsWhatAnUnknownTriggerSets(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		library, err := os.ReadFile(filepath.Join(pgtest.Exec(t, dsn, "select setting from pg_config where name = 'PKGLIBDIR'")[0], "refint.so"))
		testkit.Must(t, err)
		path, direct := filepath.Join(testkit.Dir(t), "mine.so"), cluster.PrimaryNode(t).DSN
		testkit.Must(t, os.WriteFile(path, library, 0o755))
		pgtest.Exec(t, direct, `create function look() returns trigger language c as '`+path+`', 'check_primary_key';
			create view keys as select 1 as id from set_config('work_mem', '77MB', false) a, set_config('audit.last', 'x', false) b, set_config(lower('AUDIT.RARE'), 'y', false) c,
				set_config(lower('AUDIT.N1'), 'z', false) d, set_config(lower('AUDIT.LATE'), 'z', false) e;
			create view last as select nullif(current_setting('audit.last', true), '');
			create table t (id int); create trigger look after insert on t for each row execute function look(id, keys, id)`)
		const insert, read, rare = "Query insert into t values (1)", "Query select current_setting('work_mem'), * from last", "Query select current_setting('audit.rare')"
		p := connectPair(t, dsn, direct)
		p.agree(t, "Query begin", insert, "Query rollback", read, insert)
		connectPair(t, dsn, direct).agree(t, "Query select txid_current() > 0", read)
		p.agree(t, read)
		if got, err := p.proxied.Do(rare); err != nil || got.Failure() != "ERROR 55000" {
			t.Errorf("the first read of a setting got %v and\n%s", err, got)
		}
		p = connectPair(t, dsn, direct)
		p.agree(t, "Run insert into t values (1) | Sync")
		pgtest.Exec(t, dsn, "select txid_current()")
		p.agree(t, rare, read)
		for _, name := range []string{"'audit.n' || n", "'audit.late'"} {
			p.agree(t, insert)
			connectPair(t, dsn, direct).agree(t, "Query select current_setting("+name+", true) from generate_series(1, 2) n, txid_current()")
		}
		wantPinned(t, dsn, 0)
	})
}
