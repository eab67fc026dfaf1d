package protocol

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// caller is a session of the tests of PIDs.
type caller struct {
	*pgx.Conn
	t       *testing.T
	pid     uint32 // as its driver has it
	notices []string
}

// venue is where such a test runs: sessions come in at near, and those who signal them at far.
type venue struct {
	t         *testing.T
	near, far string
}

func (v venue) connect(dsn, user string) *caller {
	if user != "" {
		dsn = pgtest.As(v.t, dsn, user)
	}
	config, err := pgx.ParseConfig(dsn)
	testkit.Must(v.t, err)
	c := &caller{t: v.t}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { c.notices = append(c.notices, n.Severity+" "+n.Message) }
	c.Conn, err = pgx.ConnectConfig(testkit.Context(v.t), config)
	testkit.Must(v.t, err)
	v.t.Cleanup(func() { _ = c.Close(testkit.Context(v.t)) })
	c.pid = c.PgConn().PID()
	return c
}

// ask returns the last statement's rows, or the severity and code of its error. With
// arguments it uses a prepared statement. A # in the text is the first of them instead.
func (c *caller) ask(sql string, args ...any) string {
	if strings.Contains(sql, "#") {
		sql, args = strings.ReplaceAll(sql, "#", fmt.Sprint(args[0])), nil
	}
	var lines []string
	var err error
	if len(args) == 0 {
		var results []*pgconn.Result
		if results, err = c.PgConn().Exec(testkit.Context(c.t), sql).ReadAll(); err == nil {
			for _, row := range results[len(results)-1].Rows {
				lines = append(lines, strings.Trim(fmt.Sprintf("%s", row), "[]"))
			}
		}
	} else {
		rows, _ := c.Query(testkit.Context(c.t), sql, append([]any{pgx.QueryResultFormats{0}}, args...)...)
		lines, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
			return strings.Trim(fmt.Sprintf("%s", row.RawValues()), "[]"), nil
		})
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Severity + " " + e.Code
	} else if err != nil {
		return err.Error()
	}
	return strings.Join(lines, ", ")
}

func (c *caller) want(want any, sql string, args ...any) {
	c.t.Helper()
	if got := c.ask(sql, args...); got != fmt.Sprint(want) {
		c.t.Fatalf("%s %v: got %q, want %q", sql, args, got, fmt.Sprint(want))
	}
}

func (c *caller) await(want any, sql string, args ...any) {
	c.t.Helper()
	testkit.Eventually(c.t, sql, func() error {
		if got := c.ask(sql, args...); got != fmt.Sprint(want) {
			return fmt.Errorf("got %q, want %q", got, fmt.Sprint(want))
		}
		return nil
	})
}

// start runs a statement until the observer sees it, and returns a check of how it ends.
func (c *caller) start(observer *caller, sql string) (ends func(want string)) {
	c.t.Helper()
	done := make(chan string, 1)
	go func() { done <- c.ask(sql) }()
	observer.await("active", "select state from pg_stat_activity where pid = $1", c.pid)
	return func(want string) {
		c.t.Helper()
		if got := testkit.Receive(c.t, done); got != want {
			c.t.Fatalf("%s: got %q, want %q", sql, got, want)
		}
	}
}

// wantTerminated checks that an idle session has been sent the FATAL, without its asking for anything.
func (c *caller) wantTerminated() {
	c.t.Helper()
	_, err := c.PgConn().ReceiveMessage(testkit.Context(c.t))
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Severity != "FATAL" || e.Code != "57P01" {
		c.t.Fatalf("the session got %v", err)
	}
}

const (
	cancelled  = "ERROR 57014"
	terminated = "FATAL 57P01"
	denied     = "ERROR 42501"
	refused    = "ERROR 0A000"
	slowInsert = "insert into marks select 1 where pg_sleep(600) is null"
)

// anyEngine are the checks of PIDs that the built-in database has the SQL for.
var anyEngine = map[string]func(v venue){
	"one number": func(v venue) {
		a, b := v.connect(v.near, ""), v.connect(v.far, "")
		for _, c := range []*caller{a, b, a} {
			c.want(c.pid, "select pg_backend_pid()")
			c.want(c.pid, "select pg_backend_pid() where $1", true)
			c.want(c.pid, "prepare p as select pg_backend_pid(); execute p")
			c.want(c.pid, "deallocate p; select pid from pg_stat_activity where pid = pg_backend_pid()")
		}
		a.want("", "set application_name = 'sought'")
		b.want(fmt.Sprint(a.pid, " idle"), "select pid, state from pg_stat_activity where application_name = 'sought' and pid <> pg_backend_pid()")
		a.want("", "begin; select pg_advisory_xact_lock(1)")
		b.want("idle in transaction", "select state from pg_stat_activity where pid = #", a.pid)
		b.want(1, "select count(*) from pg_locks where locktype = 'advisory' and pid = $1", a.pid)
		a.want(1, "select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()")
		a.want("", "rollback")
	},
	"a cancel hits only its session": func(v venue) {
		a, bystander, operator := v.connect(v.near, ""), v.connect(v.near, ""), v.connect(v.far, "")
		a.want(a.pid, "select pg_backend_pid()")
		operator.want("", "select pg_advisory_lock(2)")
		bystanderEnds := bystander.start(operator, "select 1 from (select pg_advisory_xact_lock(2)) l")
		operator.want("t", "select pg_cancel_backend(#)", a.pid) // it is idle
		for _, slow := range []string{slowInsert, "select pg_sleep(600)"} {
			ends := a.start(operator, slow)
			operator.want("t", "select pg_cancel_backend($1) from (select pg_sleep(0.1)) s", a.pid)
			ends(cancelled)
		}
		operator.want("t", "select pg_advisory_unlock(2)")
		bystanderEnds("1")
		a.want(cancelled, "select pg_cancel_backend(pg_backend_pid()), pg_sleep(600)")
		if len(operator.notices)+len(a.notices) > 0 {
			v.t.Errorf("there were notices: %q %q", operator.notices, a.notices)
		}
	},
	"an unknown PID": func(v venue) {
		operator := v.connect(v.far, "")
		operator.want("f f", "select pg_cancel_backend(1073741825), pg_terminate_backend($1)", 4194305)
		if want := "[WARNING PID 1073741825 is not a PostgreSQL backend process WARNING PID 4194305 is not a PostgreSQL backend process]"; fmt.Sprint(operator.notices) != want {
			v.t.Errorf("the notices are %q", operator.notices)
		}
	},
	"terminate": func(v venue) {
		operator := v.connect(v.far, "")
		for _, before := range []string{"select 1", "begin", "begin; insert into marks values (1)", "select pg_advisory_lock(3)"} {
			a := v.connect(v.near, "")
			a.ask(before)
			operator.want("t", "select pg_terminate_backend(#)", a.pid)
			a.wantTerminated()
		}
		for _, slow := range []string{slowInsert, "select pg_sleep(600)", "begin; " + slowInsert} {
			a := v.connect(v.near, "")
			ends := a.start(operator, slow)
			operator.want("t", "select pg_terminate_backend($1) from (select pg_sleep(0.1)) s", a.pid)
			ends(terminated)
			operator.await(0, "select count(*) from pg_stat_activity where pid = #", a.pid)
		}
		v.connect(v.near, "").want(terminated, "insert into marks values (1); select pg_terminate_backend(pg_backend_pid()), pg_sleep(600)")
		v.connect(v.near, "").want(terminated, "select pg_terminate_backend(pg_backend_pid()), pg_sleep($1)", 600)
		operator.want(0, "select count(*) from marks")
	},
}

var onlyPostgres = map[string]func(v venue){
	"an idle transaction shows its last statement": func(v venue) {
		const shown = "select query from pg_stat_activity where pid = $1"
		a, operator := v.connect(v.near, ""), v.connect(v.far, "")
		a.want("", "begin")
		a.want("", "insert into marks select 1 where false")
		operator.want("insert into marks select 1 where false", shown, a.pid)
		a.want("", "delete from marks where $1", false)
		operator.want("delete from marks where $1", shown, a.pid)
		a.want("", "rollback")
	},
	"blockers are found and ended": func(v venue) {
		holder, waiter, operator := v.connect(v.near, ""), v.connect(v.far, ""), v.connect(v.far, "")
		holder.want("", "begin; lock marks")
		ends := waiter.start(operator, "insert into marks select 1 where false")
		operator.await(fmt.Sprintf("{%d}", holder.pid), "select pg_blocking_pids($1)", waiter.pid)
		operator.want(fmt.Sprint(waiter.pid, " Lock"), "select pid, wait_event_type from pg_stat_activity join pg_locks using (pid) where not granted")
		operator.want("t", "select pg_terminate_backend(unnest(pg_blocking_pids(#)))", waiter.pid)
		ends("")
		holder.wantTerminated()
	},
	"a terminate that waits has freed the locks": func(v venue) {
		a, operator := v.connect(v.near, ""), v.connect(v.far, "")
		a.want("", "select pg_advisory_lock(4)")
		operator.want("t", "select pg_terminate_backend(#, 5000); select pg_try_advisory_xact_lock(4)", a.pid)
	},
	"sessions are signalled by what they do": func(v venue) {
		idle, reader, spared, operator := v.connect(v.near, "bob"), v.connect(v.near, "bob"), v.connect(v.near, ""), v.connect(v.far, "boss")
		idle.want(1, "select 1 where txid_current() > 0")
		ends := reader.start(operator, "select pg_sleep(600) as dozing")
		operator.want("t", "select pg_cancel_backend(pid) from pg_stat_activity where query like '%dozing%' and pid <> pg_backend_pid() and pg_sleep(0.001) is not null")
		ends(cancelled)
		operator.want("t", "set client_min_messages = error; select bool_and(pg_terminate_backend(pid)) from pg_stat_activity where usename = 'bob'")
		idle.wantTerminated()
		reader.wantTerminated()
		operator.await(0, "select count(*) from pg_stat_activity where usename = 'bob'")
		operator.want("error", "show client_min_messages")
		spared.want(1, "select 1")
	},
	"a signal outlasts its statement's failure": func(v venue) {
		a, operator := v.connect(v.near, ""), v.connect(v.far, "")
		operator.want("ERROR 22012", "select 1 / (pg_terminate_backend(#)::int - 1)", a.pid)
		a.wantTerminated()
	},
	"rights": func(v venue) {
		alice, bob, boss := v.connect(v.near, "alice"), v.connect(v.far, "bob"), v.connect(v.far, "boss")
		bob.want("alice  <insufficient privilege>", "select usename, state, query from pg_stat_activity where pid = #", alice.pid)
		bob.want(denied, "select pg_terminate_backend(#)", alice.pid)
		bob.want(denied, "select pg_cancel_backend($1)", alice.pid)
		bob.want("f", "select pg_cancel_backend(-5) and pg_cancel_backend(-#)", alice.pid^1<<30)
		bob.ask("select pg_cancel_backend(-#)", alice.pid^1<<30) // which is how the proxy is asked for a terminate
		boss.want("", "grant pg_signal_backend to bob")
		bob.want("t", "select pg_cancel_backend(#)", alice.pid)
		bob.want(denied, "select pg_cancel_backend(#)", boss.pid)
		boss.want("", "revoke pg_signal_backend from bob; grant alice to bob")
		bob.want("t", "select pg_cancel_backend(#)", alice.pid)
		boss.want("", "revoke alice from bob")
		boss.want(denied, "set role clerk; select pg_terminate_backend(#)", alice.pid)
		alice.want(1, "select 1")
	},
	"a notification names its sender": func(v venue) {
		listener, neighbour, stranger := v.connect(v.near, ""), v.connect(v.near, ""), v.connect(v.far, "")
		listener.want("", "listen news; create or replace function tell() returns void language plpgsql as 'begin notify news; end'")
		for _, step := range []struct {
			sender *caller
			sql    string
		}{
			{listener, "notify news"}, {neighbour, "notify news"}, {stranger, "select pg_notify('news', '')"}, {listener, "select tell()"},
			{neighbour, "begin; savepoint s; notify news, 'undone'; rollback to s; notify news; commit"},
		} {
			step.sender.want("", step.sql)
			n, err := listener.WaitForNotification(testkit.Context(v.t))
			if testkit.Must(v.t, err); n.PID != step.sender.pid || n.Channel != "news" || n.Payload != "" {
				v.t.Fatalf("%s by %d gave %+v", step.sql, step.sender.pid, n)
			}
		}
		pinned := v.connect(v.near, "")
		pinned.want("", "do 'begin listen inside; notify inside; end'")
		if n, err := pinned.WaitForNotification(testkit.Context(v.t)); err != nil || n.PID != pinned.pid {
			v.t.Fatalf("%d, which listens on its own backend, got %+v, %v", pinned.pid, n, err)
		}
		listener.want("", "notify news, 'own'")
		neighbour.want("", "select tell()")
		for _, own := range []bool{true, false} {
			n, err := listener.WaitForNotification(testkit.Context(v.t))
			if testkit.Must(v.t, err); own != (n.PID == listener.pid) {
				v.t.Fatalf("the listener %d got %+v", listener.pid, n)
			}
		}
	},
}

func runAt(t *testing.T, place, near, far string, lists ...map[string]func(venue)) {
	pgtest.Exec(t, near, "create table marks (n int)")
	for _, checks := range lists {
		for name, check := range checks {
			t.Run(place+"/"+name, func(t *testing.T) { check(venue{t, near, far}) })
		}
	}
}

func TestASessionHasOnePID(t *testing.T) {
	t.Parallel()
	t.Run("builtin", func(t *testing.T) {
		t.Parallel()
		cluster := testkit.StartCluster(t, local.Options{Engine: "builtin"})
		runAt(t, "proxies", cluster.DSN(0), cluster.DSN(1), anyEngine)
		t.Run("a silent proxy's sessions are not taken for gone", func(t *testing.T) {
			v := venue{t, cluster.DSN(0), cluster.DSN(1)}
			a, operator := v.connect(v.near, ""), v.connect(v.far, "")
			time.AfterFunc(500*time.Millisecond, testkit.Freeze(t, cluster.ProxyPIDs("proxy1")...))
			operator.want("t", "select pg_terminate_backend(#)", a.pid)
			a.wantTerminated()
		})
	})
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		runAt(t, "direct", r.direct, r.direct, anyEngine, onlyPostgres)
		runAt(t, "proxies", r.proxies[0], r.proxies[1], anyEngine, onlyPostgres)
		t.Run("stored code", func(t *testing.T) { checkStoredCode(venue{t, r.proxies[0], r.proxies[1]}) })
		t.Run("no error shows the census", func(t *testing.T) {
			v := venue{t, r.proxies[0], r.proxies[1]}
			boss, bob := v.connect(v.near, "boss"), v.connect(v.far, "bob")
			boss.want("", "revoke select on pg_stat_activity from public")
			defer boss.want("", "grant select on pg_stat_activity to public")
			bob.want("", "set log_parameter_max_length_on_error = -1")
			_, err := bob.Exec(testkit.Context(t), "select from pg_stat_activity")
			if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "42501" || e.Where != "" {
				t.Errorf("got %#v", err)
			}
		})
		t.Run("failover", func(t *testing.T) {
			v := venue{t, r.proxies[0], r.proxies[1]}
			a, operator := v.connect(v.near, ""), v.connect(v.far, "")
			a.want(a.pid, "begin; insert into marks values (pg_backend_pid()) returning n")
			a.want("t", "select count(*) > 0 from pg_locks where pid = pg_backend_pid() and relation = 'marks'::regclass")
			r.cluster.KillPrimary(t)
			a.want(a.pid, "commit; select n from marks")
			ends := a.start(operator, slowInsert)
			operator.want("t", "select pg_cancel_backend(n) from marks, pg_sleep(0.1)")
			ends(cancelled)
		})
	})
}

// What the proxy cannot rewrite gets an error, unless it only compares backends with each other.
func checkStoredCode(v venue) {
	a, operator := v.connect(v.near, ""), v.connect(v.far, "")
	a.want("", `create function my_pid() returns int language sql as 'select pg_backend_pid()';
		create function kill(int) returns bool language sql as 'select pg_terminate_backend($1)';
		create function my_locks() returns bigint return (select count(*) from pg_locks where pid = pg_backend_pid() and locktype = 'advisory');
		create view activity as select * from pg_stat_activity;
		create table stamped (pid int default pg_backend_pid());
		create table signed (pid int default coalesce(nullif(current_setting('holdfast.pid', true), '')::int, pg_backend_pid()))`)
	for _, sql := range []string{
		"select my_pid(), #", "insert into stamped default values returning #", "select kill(#)",
		"do 'begin perform pg_cancel_backend(#); end'", "select from activity where pid = #",
	} {
		operator.want(refused, sql, a.pid)
	}
	operator.want(refused, "select from activity where pid = $1", a.pid)
	a.want(a.pid, "insert into signed default values returning pid")
	a.want(a.pid, "select current_setting('holdfast.pid')")
	a.want(1, "select pg_advisory_xact_lock(5); select my_locks()")

	a.want("", "begin")
	backend := a.ask("select pid from activity where pid = pg_backend_pid()")
	operator.want(refused, "select pg_terminate_backend(#)", backend)
	operator.want("", "set holdfast.pids = backend")
	operator.want("idle in transaction", "select state from pg_stat_activity where pid = # and pid <> my_pid()", backend)
	a.want("", "commit")

	v.connect(v.near, "boss").want("", "alter role bob set holdfast.pids = backend")
	defer v.connect(v.near, "boss").want("", "alter role bob reset holdfast.pids")
	v.connect(v.far, "bob").want("t", "select pg_backend_pid() = my_pid()")
}
