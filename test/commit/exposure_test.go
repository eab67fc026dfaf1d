package commit

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// cutters has, for each way in which a client can cut short a wait for the standbys, what it needs.
const cutters = `create table ledger (tag text); create table hasty (tag text); create table sly (tag text); create table last (tag text);
create procedure store(tag text, wait text) language plpgsql as $$ begin
	perform pg_advisory_xact_lock(1); insert into ledger values (tag); perform set_config('synchronous_commit', wait, true); commit; end $$;
create function store_hastily(tag text) returns int language plpgsql as $$ begin
	insert into ledger values (tag); set local synchronous_commit = off; return 1; end $$;
create function hurry() returns trigger language plpgsql as $$ begin perform store_hastily(new.tag); return null; end $$;
create function put_off() returns trigger language plpgsql as $$ begin set constraints all deferred; insert into last values (new.tag); return null; end $$;
create constraint trigger hurry after insert on hasty deferrable initially deferred for each row execute function hurry();
create constraint trigger hurry after insert on last deferrable initially deferred for each row execute function hurry();
create constraint trigger put_off after insert on sly deferrable initially deferred for each row execute function put_off()`

// scene is a cluster with one proxy for those who commit, and another for those who look.
type scene struct {
	*testkit.Cluster
	primary *pgtest.Client
}

func eachScene(t *testing.T, test func(t *testing.T, s *scene, version int)) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		s := &scene{Cluster: testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 2, Configure: testkit.AwaitSenders})}
		s.Healthy(t)
		// The gate on the server's log would not let a wait be cut. The proxies must do without one, as under Patroni.
		pgtest.Exec(t, s.DSN(0), "alter database app set log_min_messages = error")
		pgtest.Exec(t, s.DSN(0), cutters)
		s.primary = pgtest.Connect(t, s.PrimaryNode(t).DSN)
		test(t, s, version)
	})
}

// await returns the first row that a query gives on the primary itself.
func (s *scene) await(t *testing.T, query string) (row string) {
	t.Helper()
	testkit.Eventually(t, query, func() error {
		rows := s.primary.Exec(t, query)
		if len(rows) == 0 {
			return fmt.Errorf("there is no row")
		}
		row = rows[0]
		return nil
	})
	return row
}

func (s *scene) awaitBackend(t *testing.T, event string) (pid string) {
	t.Helper()
	return s.await(t, "select pid from pg_stat_activity where datname = 'app' and wait_event = '"+event+"'")
}

// strand keeps the log from the standbys, once nothing earlier has the proxies hold replies.
func (s *scene) strand(t *testing.T) (resume func()) {
	t.Helper()
	testkit.Eventually(t, "replies are not held", func() error {
		status, err := s.Control().Status(testkit.Context(t))
		if err == nil && (!status.Serving || status.Commits.Exposed) {
			return fmt.Errorf("the status is %+v", status)
		}
		return err
	})
	return testkit.StopSenders(t, s.PrimaryNode(t).DSN, "true")
}

func tagged(tag string) string { return "select tag from ledger where tag = '" + tag + "'" }

// onlooker returns a client in an open transaction on the primary, which needs no lease.
func (s *scene) onlooker(t *testing.T) *pgtest.Client {
	client := pgtest.Connect(t, s.DSN(1))
	client.Exec(t, "begin", tagged(""))
	return client
}

// wantKeptBack checks that a row which the primary shows reaches the onlooker only after resume.
func (s *scene) wantKeptBack(t *testing.T, onlooker *pgtest.Client, tag string, resume func()) {
	t.Helper()
	s.await(t, tagged(tag))
	answer := make(chan pgtest.Replies, 1)
	go func() {
		replies, _ := onlooker.Do("Query " + tagged(tag)) // without replies the row is missing
		answer <- replies
	}()
	select {
	case replies := <-answer:
		resume()
		t.Fatalf("while no standby had the row, a client was told\n%s", replies)
	case <-time.After(100 * time.Millisecond):
	}
	resume()
	if replies := <-answer; !slices.Contains(replies.Brief(), "DataRow "+tag) {
		t.Errorf("once the standbys had the row, a client was told\n%s", replies)
	}
}

func TestNoCommitIsShownWhoseWaitWasCutShort(t *testing.T) {
	const insert = "Query insert into ledger values ('TAG')"
	eachScene(t, func(t *testing.T, s *scene, version int) {
		for _, c := range []struct {
			tag, before, step, signal string
		}{
			{tag: "timeout", before: "set statement_timeout = 200", step: "Query call store('TAG', 'on')"},
			{tag: "setting", step: "Query call store('TAG', 'off')"},
			{tag: "bound", step: "Run call store($1, 'off') <- TAG | Sync"},
			{tag: "anonymous", step: "Query do $$ begin perform store_hastily('TAG'); commit; end $$"},
			{tag: "dynamic", before: "set app.code = 'select store_hastily(''TAG'')'", step: "Query do $$ begin execute current_setting('app.code'); commit; end $$"},
			{tag: "cursor", step: "Query declare c cursor with hold for select store_hastily('TAG')"},
			{tag: "deferred-again", step: "Query insert into sly values ('TAG')"},
			{tag: "deferred-new", step: "Query commit", before: `begin; create table fresh (tag text); create constraint trigger hurry after insert on fresh
				deferrable initially deferred for each row execute function hurry(); insert into fresh values ('TAG')`},
			{tag: "cancel", step: insert, signal: "pg_cancel_backend"},
			{tag: "terminate", step: insert, signal: "pg_terminate_backend"},
		} {
			t.Run(c.tag, func(t *testing.T) {
				writer, sender, onlooker := pgtest.Connect(t, s.DSN(0)), pgtest.Connect(t, s.DSN(0)), s.onlooker(t)
				sender.Exec(t, "set holdfast.pids = backend", "begin", tagged("")) // so that it has a backend of its own
				writer.Exec(t, strings.ReplaceAll(c.before, "TAG", c.tag))
				resume := s.strand(t)
				ended := begin(writer, strings.ReplaceAll(c.step, "TAG", c.tag))
				if c.signal != "" {
					defer begin(sender, "Query select "+c.signal+"("+s.awaitBackend(t, "SyncRep")+"); commit")()
				}
				s.wantKeptBack(t, onlooker, c.tag, resume)
				ended()
			})
		}

		// These go on waiting, and so are not even shown by the primary itself.
		waiting := map[string][]string{
			"deferred":       {"", "Query insert into hasty values ('TAG')"},
			"deferred-bound": {"", "Run insert into hasty values ($1) <- TAG | Sync"},
			"deferred-block": {"begin; insert into hasty values ('TAG')", "Query commit"},
			"limits":         {"begin; insert into ledger values ('TAG'); set local lock_timeout = 1; set local statement_timeout = 100", "Query commit"},
		}
		if version >= 17 {
			// Its time runs from the SET, which must not wait for the senders to be stopped.
			waiting["lifetime"] = []string{"begin; insert into ledger values ('TAG')", "Query set local transaction_timeout = 200; commit"}
		}
		for tag, steps := range waiting {
			t.Run(tag, func(t *testing.T) {
				writer := pgtest.Connect(t, s.DSN(0))
				writer.Exec(t, strings.ReplaceAll(steps[0], "TAG", tag))
				resume := testkit.StopSenders(t, s.PrimaryNode(t).DSN, "true")
				defer resume()
				ended := begin(writer, strings.ReplaceAll(steps[1], "TAG", tag))
				s.awaitBackend(t, "SyncRep")
				if time.Sleep(250 * time.Millisecond); len(s.primary.Exec(t, tagged(tag))) > 0 {
					t.Error("the primary shows the row, which no standby has")
				}
				resume()
				ended()
				s.await(t, tagged(tag))
			})
		}
	})
}

// The procedure is under way, and commits only after its proxy has frozen and the agent has restarted.
func TestRepliesAreHeldForAProcedureWhoseProxyIsSilent(t *testing.T) {
	eachScene(t, func(t *testing.T, s *scene, _ int) {
		s.primary.Exec(t, "select pg_advisory_lock(1)")
		onlooker, called := s.onlooker(t), begin(pgtest.Connect(t, s.DSN(0)), "Query call store('late', 'off')")
		s.awaitBackend(t, "advisory")
		before := s.await(t, "select min(pid) from pg_stat_activity where application_name = 'holdfast control'")
		thaw := testkit.Freeze(t, s.ProxyPIDs("proxy1")...)
		defer called()
		defer thaw()
		testkit.Must(t, syscall.Kill(s.PrimaryNode(t).AgentPID, syscall.SIGUSR2))
		s.await(t, "select 1 where not exists (select from pg_stat_activity where pid = "+before+")")
		onlooker.Exec(t, tagged("")) // which waits for the new agent

		resume := testkit.StopSenders(t, s.PrimaryNode(t).DSN, "true")
		s.primary.Exec(t, "select pg_advisory_unlock(1)")
		s.wantKeptBack(t, onlooker, "late", resume)
	})
}
