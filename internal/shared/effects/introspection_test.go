package effects_test

import (
	"fmt"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

func TestIntrospectionStandIns(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, `create table counted (id int primary key); create function called() returns int language plpgsql as 'begin return 1; end'`)
		a := AnalyzerOf(t, load(t, conn))
		execute(t, conn, `listen own; set holdfast.statements = '[]'; set holdfast.channels = '[]'; set holdfast.startup = '{}'; set holdfast.tally = '{}'`)
		run := func(text string, rewrite bool) (columns, rows string) {
			if rewrite {
				r := Rewrite([]byte(text), Lexing{}, a.Analyze([]byte(text), Lexing{}).Statements, ^Needs(0), conn.PID())
				if r == nil {
					t.Fatalf("%s was left alone", text)
				}
				text = string(r.Text)
			}
			result := conn.ExecParams(testkit.Context(t), text, nil, nil, nil, nil).Read()
			if result.Err != nil {
				t.Fatalf("%s: %v", text, result.Err)
			}
			for _, f := range result.FieldDescriptions {
				columns += fmt.Sprint(f.Name, ":", f.DataTypeOID, " ")
			}
			return columns, fmt.Sprintf("%s", result.Rows)
		}
		// With nothing lent, they give what they stand for.
		for _, text := range []string{
			"select * from pg_stat_user_tables", "table pg_statio_user_tables", "select * from pg_stat_user_indexes", "table pg_statio_user_indexes",
			"select * from pg_stat_all_tables limit 0", "select * from pg_stat_user_functions", "select * from pg_stat_database limit 0",
			"select * from pg_prepared_statements limit 0", "select * from pg_settings order by name",
			"select pg_stat_get_numscans('counted'::regclass), pg_stat_get_function_calls(1), pg_stat_get_function_self_time(null)",
			"select pg_stat_reset_single_table_counters(oid) from pg_class where relname = 'counted'", "select pg_stat_reset()",
			"select pg_stat_have_stats('relation', 0, 1), pg_stat_have_stats('wal', 0, 0)",
			"select pg_listening_channels()", "select 1, pg_listening_channels() c", "select * from pg_catalog.pg_listening_channels() order by 1",
			"select c from pg_listening_channels() as c", "select array(select pg_listening_channels()), upper(pg_listening_channels())",
		} {
			gotColumns, got := run(text, true)
			if wantColumns, want := run(text, false); gotColumns != wantColumns || got != want {
				t.Errorf("%s:\n got %s%s\nwant %s%s", text, gotColumns, got, wantColumns, want)
			}
		}
		execute(t, conn, `select set_config('holdfast.tally', jsonb_build_object(
			'counted_pkey'::regclass::oid, '{"idx_scan": 1e+10, "numscans": 3, "last_idx_scan": 86400}'::jsonb,
			'called'::regproc::oid, '{"calls": 4, "total_time": 1.5}'::jsonb)::text, false)`)
		for text, want := range map[string]string{
			"select pg_stat_have_stats('relation', oid, 'called'::regproc::oid::int8) from pg_database where datname = current_database()": "[[t]]",

			"select idx_scan, pg_stat_get_numscans(indexrelid) from pg_stat_user_indexes where relname = 'counted'":              "[[10000000000 3]]",
			"select funcname, calls, total_time, pg_stat_get_function_calls(funcid) from pg_stat_user_functions where calls > 3": "[[called 4 1.5 4]]",
		} {
			if _, got := run(text, true); got != want {
				t.Errorf("%s: got %s, want %s", text, got, want)
			}
		}
	})
}

// A read of the other columns must not cost a call to every standby.
func TestOnlySomeColumnsNeedAStandIn(t *testing.T) {
	conn, _ := fixtureFor(t, 15).newDatabase(t, "")
	execute(t, conn, "create extension pg_stat_statements")
	a := AnalyzerOf(t, load(t, conn))
	if got := a.Analyze([]byte("select query from pg_stat_statements"), Lexing{}).Statements[0].Hidden; got != ServerUse {
		t.Errorf("pg_stat_statements hides %b", got)
	}
	for text, want := range map[string]Needs{
		"select n_live_tup * 2, count(*) from pg_stat_user_tables t where t.relname = 'x'": Counters,
		"select pg_stat_user_tables.n_dead_tup from pg_catalog.pg_stat_user_tables":        Counters,
		"select relname from pg_stat_user_tables where IDX_SCAN = 0":                       ObjectUse,
		"select t.* from pg_stat_all_tables t":                                             ObjectUse,
		"select to_json(t) from pg_stat_all_tables t":                                      ObjectUse,
		"select to_json(pg_stat_all_tables) from pg_stat_all_tables":                       ObjectUse,
		"select d from pg_stat_user_tables t (a, b, c, d)":                                 ObjectUse,
		"table pg_stat_user_tables":                                                        ObjectUse,
		"select numbackends from pg_stat_database":                                         Counters,
		"select sum(xact_commit) from pg_stat_database":                                    DatabaseUse,
		"select name, setting from pg_settings":                                            0,
		"select source from pg_settings":                                                   Sources,
	} {
		if got := a.Analyze([]byte(text), Lexing{}).Statements[0].Needs; got != want {
			t.Errorf("%s: got %b, want %b", text, got, want)
		}
	}
}

func TestACascadeByRefintKeepsItsBackend(t *testing.T) {
	conn, _ := fixtureFor(t, 15).newDatabase(t, "")
	execute(t, conn, `create extension refint; create table parent (id int); create table child (id int);
		create trigger cascades before update or delete on parent for each row execute function check_foreign_key(1, 'cascade', 'id', 'child', 'id');
		create trigger checks before insert on child for each row execute function check_primary_key('id', 'parent', 'id')`)
	a := AnalyzerOf(t, load(t, conn))
	for text, want := range map[string]Flags{"delete from parent": Opaque, "insert into child values (1)": 0} {
		if got := a.Analyze([]byte(text), Lexing{}).Statements[0].Flags & Opaque; got != want {
			t.Errorf("%s: got %b, want %b", text, got, want)
		}
	}
}
