package effects_test

import (
	"fmt"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// With nothing to translate, a stand-in must give what it stands for, under the same names and types.
func TestStandInsKeepTheResult(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		a := AnalyzerOf(t, load(t, conn))
		execute(t, conn, `select pg_advisory_lock(7); set holdfast.owners = '{}'; set holdfast.targets = '{}'; create table t (pid int);
			select set_config('holdfast.activity', jsonb_agg(a)::text, false) from pg_stat_activity a`)
		run := func(text []byte) string {
			result := conn.ExecParams(testkit.Context(t), string(text), nil, nil, nil, nil).Read()
			if result.Err != nil {
				t.Fatalf("%s: %v", text, result.Err)
			}
			var columns []string
			for _, f := range result.FieldDescriptions {
				columns = append(columns, fmt.Sprint(f.Name, ":", f.DataTypeOID))
			}
			return fmt.Sprintf("%v %s", columns, result.Rows)
		}
		const mine = " where locktype = 'advisory' and pid = pg_backend_pid()"
		for _, text := range []string{
			"select pg_backend_pid(), pg_catalog.PG_BACKEND_PID ( )::text", "select * from pg_backend_pid()", "select inet_client_addr(), inet_client_port()",
			"select objid, pg_locks.pid from pg_locks" + mine, `select pg_catalog.pg_locks.pid from pg_catalog."pg_locks"` + mine,
			"select l.objid from (select 1) one, pg_locks as l" + mine, "select l.objid from only pg_locks l" + mine,
			"select objid, usename from (pg_stat_activity join pg_locks using (pid))" + mine,
			"select objid from (values (1)) v (n) left join t x (m) on m is distinct from n, pg_locks" + mine,
			"select objid, pg_locks is null, 1, pg_locks is distinct from pg_locks from pg_locks" + mine,
			"select objid from (table pg_locks) l" + mine, "select * from pg_locks limit 0", "select * from pg_stat_activity limit 0",
			"delete from t using pg_locks where t.pid = pg_locks.pid returning objid", "select * from pg_stat_progress_create_index",
			"select ssl from pg_stat_ssl where pid in (select pid from pg_locks" + mine + ")",
			"select pg_blocking_pids(pid), pg_blocking_pids(null) from pg_locks" + mine + " group by pid",
			"select count(*) from pg_stat_get_backend_idset() p where pg_stat_get_backend_pid(p) = pg_backend_pid()",
			"select pg_cancel_backend(0), pg_cancel_backend(null), pg_terminate_backend(0, 1 -- ms\n)", "select * from pg_terminate_backend(0)",
			"select pg_terminate_backend(unnest(array[0, null])), pg_cancel_backend(min(pid)) from t",
			"select pg_cancel_backend((select 0 from pg_locks" + mine + "))",
		} {
			r := Rewrite([]byte(text), Lexing{}, a.Analyze([]byte(text), Lexing{}).Statements, ^Needs(0), conn.PID())
			if r == nil {
				t.Errorf("%s was left alone", text)
				continue
			}
			if got, want := run(r.Text), run([]byte(text)); got != want {
				t.Errorf("%s:\n got %s\nwant %s", text, got, want)
			}
			if got, want := strings.Count(string(r.Text), "pg_catalog.pg_locks v"), min(1, strings.Count(text, "pg_locks")); got != want {
				t.Errorf("%s became %s", text, r.Text)
			}
		}
	})
}

func TestNeeds(t *testing.T) {
	conn, _ := fixtureFor(t, 15).newDatabase(t, "")
	execute(t, conn, `create table stamped (pid int default pg_backend_pid(), n int);
		create table lent (pid int default coalesce(current_setting('holdfast.pid', true)::int, pg_backend_pid()));
		create function mine() returns bigint language sql as 'select count(*) from pg_locks where pid = pg_backend_pid()';
		create view listed as select pid from pg_stat_activity;
		create table ruled (n int); create rule r as on insert to ruled do also notify c;
		create function kill(int) returns bool language plpgsql as 'begin return pg_terminate_backend($1); end'`)
	a := AnalyzerOf(t, load(t, conn))
	for text, want := range map[string][2]Needs{
		"select 1": {}, "insert into stamped (pid) values (1)": {}, "create view v as select pg_backend_pid()": {},
		"with pg_locks as (select) table pg_locks":  {},
		"select pg_backend_pid() from pg_locks":     {OwnPID | Owners, 0},
		"create table t as select pg_backend_pid()": {OwnPID, 0},
		"select pg_cancel_backend(1)":               {Signals, 0},
		"notify c":                                  {Notifies, 0},
		"insert into lent default values":           {PIDSetting, OwnPID},
		"insert into stamped (n) values (1)":        {0, OwnPID},
		"table listed":                              {0, Owners | Activity}, "insert into ruled values (1)": {0, Notifies},
		"select kill(1)":                                           {0, Signals},
		"select pg_terminate_backend(pid => 1)":                    {0, Signals},
		`select U&"pg_cancel_backend"(1)`:                          {0, Signals},
		"select (1).pg_cancel_backend":                             {0, Signals},
		"do 'begin perform pg_notify($$$$, $$$$); end'":            {0, Notifies},
		"create materialized view m as select pg_backend_pid()":    {0, OwnPID},
		"select mine() from pg_locks where pid = pg_backend_pid()": {0, Owners},
		"select mine(), pg_backend_pid()":                          {0, Owners | OwnPID},
	} {
		if s := a.Analyze([]byte(text), Lexing{}).Statements[0]; [2]Needs{s.Needs, s.Hidden} != want {
			t.Errorf("%s: got %b and hidden %b, want %b", text, s.Needs, s.Hidden, want)
		}
	}
}
