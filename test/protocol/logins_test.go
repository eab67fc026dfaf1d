package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// logins is a cluster on which each check has a role of its own.
type logins struct {
	*testkit.Cluster
	admin *pgtest.Client // on the primary itself
}

func startLogins(t *testing.T, version, backends int) *logins {
	cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: backends})
	return &logins{cluster, pgtest.Connect(t, cluster.PrimaryNode(t).DSN)}
}

// role creates one, and runs statements in which @ is its name.
func (l *logins) role(t *testing.T, name string, statements ...string) {
	l.admin.Exec(t, "create role "+name+" login password '"+pgtest.Password+"'")
	l.alter(t, name, statements...)
}

func (l *logins) alter(t *testing.T, role string, statements ...string) {
	for _, sql := range statements {
		l.admin.Exec(t, strings.ReplaceAll(sql, "@", role))
	}
}

func logIn(t *testing.T, dsn, user string, pairs ...string) (*pgtest.Client, error) {
	parameters := map[string]string{}
	for pair := range slices.Chunk(pairs, 2) {
		parameters[pair[0]] = pair[1]
	}
	client, err := pgtest.Dial(pgtest.As(t, dsn, user), parameters)
	if err == nil {
		t.Cleanup(client.Close)
	}
	return client, err
}

func (l *logins) proxied(t *testing.T, user string, pairs ...string) *pgtest.Client {
	client, err := logIn(t, l.DSN(0), user, pairs...)
	testkit.Must(t, err)
	return client
}

func (l *logins) direct(t *testing.T, user string, pairs ...string) *pgtest.Client {
	client, err := logIn(t, l.PrimaryNode(t).DSN, user, append(pairs, "application_name", "direct")...)
	testkit.Must(t, err)
	return client
}

// dropBackends ends the proxy's backends that meet a condition, on every node.
func (l *logins) dropBackends(t *testing.T, where string) {
	for _, node := range l.Info().Nodes {
		server, from := pgtest.Connect(t, node.DSN), "from pg_stat_activity where application_name = '' and pid <> pg_backend_pid() and "+where
		testkit.Eventually(t, "they have ended", func() error {
			server.Terminate(t, l.Cluster, from)
			if left := server.Exec(t, "select pid "+from); len(left) > 0 {
				return fmt.Errorf("%s were still logging in", left)
			}
			return nil
		})
		server.Close()
	}
}

// wantEnd fails unless the session is ended, in the step or before it, with that FATAL.
func wantEnd(t *testing.T, client *pgtest.Client, step, code string) {
	t.Helper()
	replies, err := client.Do(step)
	if testkit.Must(t, err); replies.Failure() != "FATAL "+code || len(replies.Of("DataRow")) > 0 {
		t.Fatalf("%s: want FATAL %s, got\n%s", step, code, replies)
	}
}

func TestOpenSessionsKeepTheDefaultsOfTheirLogin(t *testing.T) {
	const reading = "select current_user, current_setting('search_path'), current_setting('work_mem'), current_setting('statement_timeout'), " +
		"current_setting('timezone'), current_setting('datestyle'), current_setting('client_encoding'), current_setting('app.kept', true)"
	kept := []struct{ was, now string }{
		{"alter role @ set search_path = one, \"T wo\"", "alter role @ set search_path = two"},
		{"alter role @ set work_mem = '9MB'; alter role @ set app.kept = 'é'", "alter role @ reset all"},
		{"alter role @ set app.kept = 'a'", "alter role @ in database app set app.kept = 'b'"},
		{"select", "alter role @ set search_path = two; alter role @ set statement_timeout = '1h'; alter role @ set timezone = 'Asia/Tokyo'; " +
			"alter role @ set datestyle = 'SQL'; alter role @ set client_encoding = 'LATIN1'; alter role @ set default_transaction_isolation = serializable"},
		{"grant clerk to @", "alter role @ set role clerk"},
		{"grant clerk to @; alter role @ set role clerk", "alter role @ reset role"},
		{"select", "alter role @ set log_min_duration_statement = 1000; alter role @ set app.unread = 'theirs'"},
	}
	lost := []struct{ now, step string }{
		{"alter role @ set session_replication_role = replica", "Query select 1"},
		{"alter role @ set plpgsql.variable_conflict = use_column", "Query select 1"},
		{"alter role @ set app.tenant = 'theirs'", "Query select current_setting('app.tenant', true)"},
		{"alter role @ set log_statement = 'ddl'", "Query show log_statement"},
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		l := startLogins(t, version, 40)
		l.role(t, "clerk")
		var clients, doomed []*pgtest.Client
		var want [][]string
		for i, c := range kept {
			name := fmt.Sprint("web", i)
			l.role(t, name, c.was)
			direct := l.direct(t, name)
			clients = append(clients, l.proxied(t, name))
			l.alter(t, name, c.now)
			want = append(want, direct.Exec(t, reading))
			wantRows(t, l.proxied(t, name), "Query "+reading, l.direct(t, name).Exec(t, reading)...)
		}
		for i, c := range lost {
			name := fmt.Sprint("weblost", i)
			l.role(t, name)
			doomed = append(doomed, l.proxied(t, name))
			l.alter(t, name, c.now)
		}
		check := func() {
			for i, client := range clients {
				for _, first := range []string{"select", "set work_mem = '1MB'; set search_path = x; reset all", "discard all"} {
					client.Exec(t, first)
					wantRows(t, client, "Query "+reading, want[i]...)
					wantRows(t, client, "Query "+reading+" where txid_current() > 0 and current_setting('transaction_isolation') = 'read committed'", want[i]...)
				}
			}
		}
		l.dropBackends(t, "usename like 'web%'")
		check()
		for i, c := range lost {
			wantEnd(t, doomed[i], c.step, "08006")
		}
		primary := l.PrimaryNode(t).Name
		for i, client := range clients {
			testkit.Eventually(t, "a standby serves the session", func() error {
				clients[(i+1)%len(clients)].Exec(t, "select 1") // a lone reader is kept on the primary
				row := client.Exec(t, reading+", current_setting('holdfast.node')")[0]
				node, same := strings.CutPrefix(row, want[i][0]+" ")
				if !same {
					t.Fatalf("want %s, got %s", want[i], row)
				}
				if node == primary {
					return errors.New("none has")
				}
				return nil
			})
		}
		l.dropBackends(t, "usename like 'web%'")
		l.KillPrimary(t)
		check()
	})
}

func TestSessionsStayWithTheirOwnRoleAndDatabase(t *testing.T) {
	const write = "Query select current_user where txid_current() > 0"
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		l := startLogins(t, version, 40)
		l.admin.Exec(t, "create database live", "create database staging", "create database remade")
		clients := map[string]*pgtest.Client{}
		for _, name := range []string{"web_renamed", "web_remade", "web_dropped", "web_barred", "web_shut_out", "web_listening"} {
			l.role(t, name)
			clients[name] = l.proxied(t, name)
		}
		l.role(t, "web")
		live, remade := l.proxied(t, "web", "database", "live"), l.proxied(t, "web", "database", "remade")
		clients["web_dropped"].Exec(t, "listen news") // the listeners' backend is this role's
		clients["web_listening"].Exec(t, "listen news")

		// While a backend of theirs is left, these go on as a direct connection does.
		l.admin.Exec(t, "alter role web_barred nologin", "revoke connect on database app from public",
			"grant connect on database app to web_renamed, web_barred, web_listening")
		wantRows(t, clients["web_barred"], write, "web_barred")
		wantRows(t, clients["web_shut_out"], write, "web_shut_out")

		l.dropBackends(t, "usename like 'web%' and usename <> 'web_dropped'")
		l.admin.Exec(t, "alter database live rename to retired", "alter database staging rename to live", "drop database remade", "create database remade",
			"alter role web_renamed rename to web_former", "drop role web_dropped")
		verifier := l.admin.Exec(t, "select rolpassword from pg_authid where rolname = 'web_remade'")[0]
		l.admin.Exec(t, "drop role web_remade; create role web_remade login superuser password '"+strings.Trim(verifier, `"'`)+"'")
		l.role(t, "web_renamed", "alter role @ superuser")

		wantEnd(t, live, write, "57P01")
		wantEnd(t, clients["web_remade"], write, "08006")
		wantRows(t, clients["web_renamed"], write, "web_former")
		wantEnd(t, clients["web_barred"], write, "08006")
		wantEnd(t, clients["web_shut_out"], write, "08006")
		wantEnd(t, remade, "until EOF", "57P01") // though it asks for nothing
		wantEnd(t, clients["web_dropped"], "until EOF", "08006")
		wantRows(t, l.proxied(t, "web", "database", "live"), "Query select current_database() where txid_current() > 0", "live")
		l.admin.Exec(t, "notify news")
		_, err := clients["web_listening"].Must("until NotificationResponse")
		testkit.Must(t, err)
	})
}

func TestTimeoutsEndSessionsAsTheyDoDirectly(t *testing.T) {
	type check struct {
		defaults string
		packet   []string
		steps    []string
		code     string
	}
	const idle, inBlock = "alter role @ set idle_session_timeout = '1s'", "alter role @ set idle_in_transaction_session_timeout = '1s'"
	checks := []check{
		{defaults: idle, code: "57P05"},
		{defaults: idle, steps: []string{"select pg_advisory_lock(1)", "show idle_session_timeout"}, code: "57P05"},
		{defaults: idle, steps: []string{"listen news"}, code: "57P05"},
		{defaults: idle, steps: []string{"set idle_session_timeout = 0", "reset idle_session_timeout"}, code: "57P05"},
		{defaults: idle, steps: []string{"set idle_session_timeout = 0", "discard all"}, code: "57P05"},
		{defaults: idle, steps: []string{"set idle_session_timeout = 0"}},
		{defaults: idle, packet: []string{"idle_session_timeout", "0"}},
		{defaults: idle, steps: []string{"create temp table mine ()", "show idle_session_timeout", "begin"}},
		{packet: []string{"options", "-c idle_session_timeout=1.2s"}, code: "57P05"},
		{steps: []string{"set idle_session_timeout = '1s'", "create temp table mine ()"}, code: "57P05"},
		{defaults: inBlock, steps: []string{"begin"}, code: "25P03"},
		{defaults: inBlock, steps: []string{"begin read only", "select 1"}, code: "25P03"},
		{defaults: inBlock, steps: []string{"begin", "set local idle_in_transaction_session_timeout = 0"}},
		{defaults: inBlock, steps: []string{"begin", "commit"}},
		{steps: []string{"set idle_in_transaction_session_timeout = '1s'", "begin"}, code: "25P03"},
	}
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		l, checks := startLogins(t, version, 60), slices.Clone(checks)
		if version >= 17 {
			const whole = "alter role @ set transaction_timeout = '1s'"
			checks = append(checks, check{defaults: whole, steps: []string{"begin"}, code: "25P04"},
				check{defaults: whole, steps: []string{"begin", "set local transaction_timeout = 0"}}, check{defaults: whole, steps: []string{"begin", "commit"}})
		}
		var clients []*pgtest.Client
		for i, c := range checks {
			name := fmt.Sprint("web", i)
			l.role(t, name, c.defaults)
			var shown [][]string
			for _, connect := range []func(*testing.T, string, ...string) *pgtest.Client{l.direct, l.proxied} {
				client := connect(t, name, c.packet...)
				shown = append(shown, client.Exec(t, "show idle_session_timeout"))
				client.Exec(t, c.steps...)
				clients = append(clients, client)
			}
			if !slices.Equal(shown[0], shown[1]) {
				t.Errorf("%v: SHOW gives %s directly and %s through the proxy", c, shown[0], shown[1])
			}
		}
		time.Sleep(1500 * time.Millisecond) // for the sessions that must outlast their timeouts
		for i, client := range clients {
			if c := checks[i/2]; c.code == "" {
				wantRows(t, client, "Query select 1", "1")
			} else {
				wantEnd(t, client, "until EOF", c.code)
			}
		}

		l.role(t, "web")
		l.role(t, "web_exempt", "alter role @ set idle_session_timeout = 0")
		open, chose, exempt := l.proxied(t, "web"), l.proxied(t, "web"), l.proxied(t, "web_exempt")
		chose.Exec(t, "set idle_session_timeout = 0")
		l.admin.Exec(t, "set idle_session_timeout = 0", "alter system set idle_session_timeout = '1s'", "select pg_reload_conf()")
		wantEnd(t, open, "until EOF", "57P05")
		later := l.proxied(t, "web")
		wantRows(t, later, "Query show idle_session_timeout", "1s")
		wantEnd(t, later, "until EOF", "57P05")
		wantRows(t, chose, "Query show idle_session_timeout", "0")
		wantRows(t, exempt, "Query show idle_session_timeout", "0")
	})
}

func TestALoginTriggerFiresOnceForEachClient(t *testing.T) {
	const backends, who = 12, "Query select current_setting('app.who', true), current_setting('work_mem')"
	t.Parallel()
	l := startLogins(t, 18, backends)
	l.role(t, "web")
	l.role(t, "web_early")
	l.role(t, "web_boss", "alter role @ superuser")
	early, boss := l.proxied(t, "web_early"), l.proxied(t, "web_boss")
	var canaries []*pgtest.Client
	for i := range 2 {
		l.role(t, fmt.Sprint("canary", i))
		canaries = append(canaries, l.proxied(t, fmt.Sprint("canary", i)))
	}
	const trigger = `create table logins (who text); create table banned (pattern text); grant all on logins, banned to public;
create function on_login() returns event_trigger language plpgsql as $$ begin
  if exists (select from public.banned where session_user like pattern and session_user <> 'postgres') then raise exception 'no entry'; end if;
  perform set_config('app.who', current_setting('application_name'), false); set work_mem = '9MB';
  if not pg_is_in_recovery() then insert into public.logins values (session_user); end if;
end $$;
create event trigger gate on login execute function on_login(); alter event trigger gate enable always`
	l.admin.Exec(t, trigger)

	first, second := l.proxied(t, "web", "application_name", "first", "work_mem", "5MB"), l.proxied(t, "web", "application_name", "second")
	first.Exec(t, "listen news", "discard all", "listen news")
	wantRows(t, first, who, `"" 5MB`)
	wantRows(t, second, who, "second 9MB")
	second.Exec(t, "notify news")
	_, err := first.Must("until NotificationResponse")
	testkit.Must(t, err)
	for range 20 {
		l.proxied(t, "web").Close()
	}
	wantRows(t, l.admin, "Query select count(*) from logins where who = 'web'", "22")

	// A session from before the trigger cannot be given a new backend, unless its role may skip the trigger.
	for i, canary := range canaries { // each is ended by a round of the proxy's routine lookups, so one whole round has seen the trigger
		l.admin.Exec(t, fmt.Sprint("drop role canary", i))
		wantEnd(t, canary, "until EOF", "08006")
	}
	l.dropBackends(t, "usename like 'web\\_%'")
	wantEnd(t, early, who, "08006")
	boss.Exec(t, "discard all")
	wantRows(t, boss, "Query select current_setting('app.who', true) is null, current_setting('event_triggers') where txid_current() > 0", "t on")
	wantRows(t, l.admin, "Query select count(*) from logins where who like 'web\\_%'", "0")

	// The agents' own logins are refused too, to the database of their own as well.
	maintenance, err := logIn(t, l.PrimaryNode(t).DSN, "web_boss", "database", "postgres")
	testkit.Must(t, err)
	for _, client := range []*pgtest.Client{maintenance, l.admin} {
		if client == maintenance {
			client.Exec(t, trigger)
		}
		client.Exec(t, "insert into banned values ('%')")
	}
	_, err = logIn(t, l.DSN(0), "web")
	if refusal, _ := errors.AsType[*pgconn.PgError](err); refusal == nil || refusal.Code != "P0001" || refusal.Message != "no entry" {
		t.Fatalf("a banned role's login gives %v", err)
	}
	l.KillPrimary(t)
	wantEnd(t, second, "until EOF", "08006")
	pgtest.Exec(t, l.DSN(0), "insert into logins values ('after')")
	l.Healthy(t) // the old primary has been rewound
}

func TestLoginsPastTheCapOnPinsAreRefused(t *testing.T) {
	t.Parallel()
	cluster := testkit.StartCluster(t, local.Options{
		Engine: "postgres", PGBin: testkit.PGBin(t, 18), Proxies: 1, Replicas: testkit.None, Backends: 4,
		Configure: func(_ string, f *config.File) { f.Proxy.Limits.QueueTimeout.Duration = time.Second },
	})
	pgtest.Exec(t, cluster.PrimaryNode(t).DSN, "create function nothing() returns event_trigger language plpgsql as 'begin end'",
		"create event trigger gate on login execute function nothing()")
	clients := []*pgtest.Client{pgtest.Connect(t, cluster.DSN(0)), pgtest.Connect(t, cluster.DSN(0)), pgtest.Connect(t, cluster.DSN(0))}
	_, err := pgtest.Dial(cluster.DSN(0), nil)
	if refusal, _ := errors.AsType[*pgconn.PgError](err); refusal == nil || refusal.Code != "53300" || !strings.Contains(refusal.Detail, "login trigger") {
		t.Fatalf("one login too many gives %v", err)
	}
	clients[0].Close()
	wantRows(t, pgtest.Connect(t, cluster.DSN(0)), "Query select 1", "1")
}

// Each change makes the backends that are logging in doubtful, whoever's it is.
func TestBackendsOpenBesideAStreamOfChangesToDefaults(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		l := startLogins(t, version, 40)
		l.role(t, "web", "alter role @ set search_path = kept")
		var clients []*pgtest.Client
		for range 6 {
			clients = append(clients, l.proxied(t, "web"))
		}
		l.admin.Exec(t, "set synchronous_commit = off")
		var stop atomic.Bool
		done := make(chan error, 1)
		go func() {
			var err error
			for err == nil && !stop.Load() {
				_, err = l.admin.Must("Query alter role web set search_path = other | Query alter role web set app.passing = 'seen' | Query alter role web reset all")
			}
			done <- err
		}()
		for _, client := range clients { // each holds a backend, so the next needs a new one
			wantRows(t, client, "Query begin; select current_setting('search_path') where txid_current() > 0", "kept")
		}
		stop.Store(true)
		testkit.Must(t, testkit.Receive(t, done))
	})
}
