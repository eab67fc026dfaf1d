package protocol

import (
	"slices"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// There is one backend, on which another session has just made the setting.
func TestCodeThatNoMarkerCanFollowMakesOnlyWhatItReaches(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		direct := cluster.PrimaryNode(t).DSN
		pgtest.Exec(t, dsn, `create table visits (who text); create sequence refusals;
			create function enter(v text) returns void language plpgsql as $$ begin
				if v = 'early' then raise 'refused'; end if;
				if v <> 'skip' then perform set_config('app.who', v, false); end if;
				if v = 'late' then raise 'refused'; end if;
			end $$;
			create function try(v text) returns void language plpgsql as $$ begin perform enter(v); exception when others then null; end $$;
			create function counted() returns void language plpgsql as $$ begin perform nextval('refusals'); perform enter('early'); end $$;
			create procedure visit(v text) language plpgsql as $$ begin perform enter(v); commit; end $$`)
		// Once a read has been refused, such code begins on a backend that can tell.
		pgtest.Exec(t, dsn, "select enter('a')")
		refused := pgtest.Connect(t, dsn)
		refused.Exec(t, "select try('early')")
		if got, err := refused.Do("Query select current_setting('app.who', true)"); err != nil || got.Failure() != "ERROR 55000" {
			t.Fatalf("the read of an unknown setting got %v and\n%s", err, got)
		}
		for _, steps := range [][]string{
			{"Query select enter('b'), 1/0"},
			{"Query select enter('early')"},
			{"Query select enter('late')"},
			{"Run select enter($1) <- early | Sync"},
			{"Run select enter($1) <- late | Sync"},
			{"Query insert into visits values ('b'); select enter('early')"},
			{"Query begin", "Query select enter('early')", "Query select 1", "Query commit"},
			{"Query begin", "Run select enter('late') | Sync", "Query rollback"},
			{"Run begin | Run select enter('early') | Run commit | Sync", "Query rollback"},
			{"Query select try('early')"},
			{"Query begin; insert into visits values ('d'); select try('late')", "Query commit"},
			{"Query begin; insert into visits values ('e'); select try('e')", "Query commit"},
			{"Query call visit('skip')"},
			{"Run call visit('skip') | Sync"},
			{"Query call visit('')"},
			{"Query begin", "Query declare c cursor for select enter('skip')", "Query fetch c", "Query commit"},
			{"Query begin", "Query declare c cursor for select enter('b')", "Query commit"},
			{"Query begin; declare c cursor for select enter(''); fetch c; commit"},
		} {
			pgtest.Exec(t, dsn, "select enter('a')")
			clients := []*pgtest.Client{pgtest.Connect(t, direct), pgtest.Connect(t, dsn)}
			for _, step := range append(steps, "Query select current_setting('app.who', true) is null") {
				want, err := clients[0].Do(step)
				testkit.Must(t, err)
				got, err := clients[1].Do(step)
				if testkit.Must(t, err); !slices.Equal(got.Brief(), want.Brief()) {
					t.Errorf("of %q, %s", steps, difference(pgtest.Step{Text: step}, got, want))
				}
			}
			clients[0].Close()
			clients[1].Close()
		}
		wantRows(t, pgtest.Connect(t, direct), "Query select who, count(*) from visits group by 1 order by 1", "d 2", "e 2")

		pgtest.Exec(t, dsn, "select enter('a')")
		_, err := pgtest.Connect(t, dsn).Do("Query select counted()")
		testkit.Must(t, err)
		wantRows(t, pgtest.Connect(t, direct), "Query select last_value from refusals", "1")
	})
}

// There is one backend, which knows both settings.
func TestOrdinaryTriggersAndJobsStayOnTheirBackend(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 1)
		pgtest.Exec(t, dsn, `create table keys (n int primary key); insert into keys values (1); create table orders (id serial, who text);
			create function audit() returns trigger language plpgsql as $$ begin perform set_config('audit.busy', 'on', true); return new; end $$;
			create trigger audit before insert on keys for each row execute function audit();
			create procedure job() language plpgsql as $$ begin perform set_config('audit.busy', 'on', true); commit; end $$;
			create function note() returns trigger language plpgsql as $$ begin
				if new.who is not null then perform set_config('app.who', new.who, false); end if; return new;
			exception when others then return new; end $$;
			create trigger note before insert on orders for each row execute function note()`)
		backend := func() []string {
			return pgtest.Exec(t, dsn, "set holdfast.pids = backend", "select pg_backend_pid() from pg_current_xact_id()")
		}
		pgtest.Exec(t, dsn, "insert into orders (who) values ('a'); insert into keys values (2)")
		first := backend()
		for _, steps := range [][]string{{"begin", "insert into orders default values", "commit"}, {"call job()"}, {"insert into keys values (1)"}} {
			client := pgtest.Connect(t, dsn)
			for _, sql := range steps {
				_, err := client.Do("Query " + sql)
				testkit.Must(t, err)
			}
			client.Close()
			if now := backend(); !slices.Equal(now, first) {
				t.Errorf("%q had the backend %v replaced by %v", steps, first, now)
				first = now
			}
		}
		wantRows(t, pgtest.Connect(t, dsn), "Query select id from orders order by 1", "1", "2")
	})
}

// A trigger and a view can tell NULL from empty, and each new session meets the one backend just after another has made the setting.
func TestSessionsThatMayMissASettingBeginOnABackendThatCanTell(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]string{
		"skipped": {"Query begin", "Query select act_as(null)", "Query insert into orders values (1) returning who", "Query commit"},
		"failed":  {"Query select login('wrong')", "Query table me"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _, dsn := startSmall(t, 18, 1)
			pgtest.Exec(t, dsn, `create table orders (n int, who text); create view me as select current_setting('app.who', true) as who;
				create function audit() returns trigger language plpgsql as $$ begin
					new.who := coalesce(current_setting('app.who', true), 'nobody'); return new; end $$;
				create trigger audit before insert on orders for each row execute function audit();
				create function act_as(v text) returns void language plpgsql as $$ begin
					if v is not null then execute format('set local app.who = %L', v); end if; end $$;
				create function login(v text) returns void language plpgsql as $$ begin
					if v = 'wrong' then raise 'refused'; end if; perform set_config('app.who', v, false); end $$`)
			for range 30 {
				pgtest.Exec(t, dsn, "set app.who = ann", "table me")
				p := connectPair(t, dsn, cluster.PrimaryNode(t).DSN)
				p.agree(t, steps...)
				p.close()
			}
		})
	}
}
