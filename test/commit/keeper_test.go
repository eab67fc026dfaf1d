package commit

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The worker dies with a connection stopped at each message of each shape. The servers are handed the
// requests that were withheld only after the clients have their answers, which a missing fence would show.
func TestWorkerDiesAtEveryMessage(t *testing.T) { eachRig(t, killAtEveryMessage) }

func TestWorkerDiesAtEveryMessageOfAsyncCommits(t *testing.T) { eachAsyncRig(t, killAtEveryMessage) }

func killAtEveryMessage(t *testing.T, r *rig) {
	endings := map[string]int{}
	for batch := range slices.Chunk(r.everyCut(t, pgtest.ToServer, pgtest.ToProxy), slots) {
		killUnder(t, r, batch, endings)
	}
	t.Logf("endings: %v", endings)
	wantEndings(t, endings, acknowledged, replayed, notReplayed, inDoubt)
}

const (
	longSilence = 3 * time.Second        // without a worker, after which no write runs again: see docs/keeper.md
	takingOver  = 500 * time.Millisecond // from the witness's session to the last, since they come in any order
)

func killUnder(t *testing.T, r *rig, batch []*attempt, endings map[string]int) {
	var stopped []*attempt
	var hangUps []func()
	for slot, a := range batch {
		hangUps = append(hangUps, a.connect(t, r, slot))
	}
	witness := pgtest.Connect(t, r.DSN(0))
	defer witness.Close()
	r.awaitMode(t)
	for _, a := range batch {
		if a.start() {
			stopped = append(stopped, a)
		}
	}
	workers, aliveAt := local.WorkerPIDs(r.ConfigPath("proxy1")), time.Now()
	witness.Exec(t, ";", ";")     // the second answer shows that the worker has ended a turn since
	testkit.Freeze(t, workers...) // or it would recover by itself
	late := make(chan func(), len(stopped))
	inParallel(stopped, func(a *attempt) { late <- a.cut.SeverProxySide() })
	testkit.Must(t, syscall.Kill(workers[0], syscall.SIGKILL))
	witness.Exec(t, ";") // which the new worker answers by itself
	silence := time.Since(aliveAt)
	t.Logf("there was no worker for %v", silence)
	inParallel(batch, func(a *attempt) {
		<-a.done
		a.unwatched = min(silence+takingOver, time.Since(aliveAt)) >= longSilence
	})
	inParallel(stopped, func(*attempt) { (<-late)() })

	rows := r.rows(t)
	for _, a := range batch {
		if ending := a.judgeAfterKill(t, rows); slices.Contains(stopped, a) {
			endings[ending]++
		}
	}
	for _, hangUp := range hangUps {
		hangUp()
	}
}

// What a commit leaves in its session is either there afterwards, or named as lost.
func TestWorkerDiesAsACommitChangesItsSession(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		kill := func() { testkit.Must(t, syscall.Kill(local.WorkerPIDs(r.ConfigPath("proxy1"))[0], syscall.SIGKILL)) }
		setting := shape{name: "setting", steps: []string{
			"Query begin; set app.last = 'TAG'", insertText, "Query commit", "Query select current_setting('app.last') = 'TAG'",
		}}
		counting := &attempt{shape: setting, direction: pgtest.ToProxy, after: math.MaxInt}
		hangUp := counting.connect(t, r, 0)
		counting.start()
		hangUp()
		messages, _ := counting.cut.Disarm()
		var attempts []*attempt
		for after := range min(messages, slots) { // there are about 60, but a check of the catalog can add to the counted run's
			attempts = append(attempts, &attempt{shape: setting, direction: pgtest.ToProxy, after: after})
			defer attempts[after].connect(t, r, after)()
		}
		for _, a := range attempts {
			a.start()
		}
		kill()
		named := 0
		for _, a := range attempts {
			if <-a.done; strings.Contains(a.replies.String(), "session state was lost") {
				named++
			} else if !slices.Equal(a.replies, a.usual) && a.replies.Failure() != notReplayed {
				t.Errorf("%s: %v\n%s", a, a.err, a.replies)
			}
		}
		if named == 0 {
			t.Error("no worker died between a commit and its end")
		}

		client, migration, primary := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN), &scene{primary: pgtest.Connect(t, r.PrimaryNode(t).DSN)}
		client.Exec(t, "create function tune() returns trigger language plpgsql as $$ begin set work_mem = '77MB'; return new; end $$", "insert into ledger values ('warm')")
		migration.Exec(t, "begin; lock ledger")
		cut := r.tap.CutTagged(pgtest.ToProxy, 0)
		ended := begin(client, "Query insert into ledger values ('"+cut.Tag+"')")
		primary.awaitBackend(t, "relation")
		migration.Exec(t, "create trigger tune before insert on ledger for each row execute function tune()", "commit")
		primary.await(t, tagged(cut.Tag))
		kill()
		if got := ended(); got != inDoubt {
			t.Errorf("the write that met a new trigger got %q", got)
		}
		if replies, _ := client.Do("Query show work_mem"); !strings.Contains(replies.String(), "FATAL 08006") {
			t.Errorf("its session went on:\n%s", replies)
		}
	})
}

func TestWorkerDiesAsTheSchemaChanges(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		kill := func() { testkit.Must(t, syscall.Kill(local.WorkerPIDs(r.ConfigPath("proxy1"))[0], syscall.SIGKILL)) }
		client, migration, primary := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN), &scene{primary: pgtest.Connect(t, r.PrimaryNode(t).DSN)}
		client.Exec(t, "set app.tenant = 7", "insert into ledger values ('warm')")
		migration.Exec(t, "begin; lock ledger")
		cut := r.tap.CutTagged(pgtest.ToProxy, 0)
		ended := begin(client, "Query insert into ledger values ('"+cut.Tag+"')")
		primary.awaitBackend(t, "relation")
		migration.Exec(t, "alter table ledger add note text", "grant create on schema public to public", "commit")
		primary.await(t, tagged(cut.Tag))
		kill()
		if got := ended(); got != inDoubt {
			t.Errorf("the write that met a new column got %q", got)
		}
		if replies, err := client.Do("Query show app.tenant"); err != nil || replies.Failure() != "" {
			t.Errorf("its session has ended:\n%s", replies)
		}

		ddl := shape{name: "ddl", steps: []string{`Query begin; create table "TAG" (); drop table "TAG"`, insertText, "Query commit", "Query select 1"}}
		counting := &attempt{shape: ddl, direction: pgtest.ToProxy, after: math.MaxInt}
		hangUp := counting.connect(t, r, 0)
		counting.start()
		hangUp()
		messages, _ := counting.cut.Disarm()
		var attempts []*attempt
		for after := range messages {
			attempts = append(attempts, &attempt{shape: ddl, direction: pgtest.ToProxy, after: after})
			defer attempts[after].connect(t, r, after)()
		}
		for _, a := range attempts {
			a.start()
		}
		kill()
		inParallel(attempts, func(a *attempt) { <-a.done })
		rows := r.rows(t)
		for _, a := range attempts {
			if want := []string{notReplayed, ""}[rows[a.cut.Tag]]; a.err != nil || a.replies.Failure() != want {
				t.Errorf("%s: %v, want %q\n%s", a, a.err, want, a.replies)
			}
		}
	})
}

// judgeAfterKill is judge for a worker's death, after which only a transaction whose client has seen none of it runs again.
func (a *attempt) judgeAfterKill(t *testing.T, rows map[string]int) (ending string) {
	t.Helper()
	count, failure := rows[a.cut.Tag], a.replies.Failure()
	toldEarly := len(a.steps) > 1 || strings.Contains(a.name, "copy")
	var problem string
	switch {
	case a.err != nil:
		problem = a.err.Error()
	case count > 1:
		problem = "the write was doubled"
	case failure == "" && count != 1:
		problem = "an acknowledged write is missing"
	case failure == "" && !a.varies && !slices.Equal(a.replies, a.usual):
		problem = "the replies are not the usual ones"
	case len(a.steps) > 1 && a.knewBefore && a.cut.Carriers() > 1 && a.name != "autocommit-copy" && a.name != "autocommit-copy-extended":
		problem = "it ran again after its client had been answered"
	case failure == notReplayed && count != 0:
		problem = "it committed, but the client got 40001"
	case failure == notReplayed && !toldEarly && !a.unwatched:
		problem = "it could have run again"
	case failure == inDoubt && a.mayFail != inDoubt:
		problem = "it could have been acknowledged"
	case failure == inDoubt && count == 0 && a.name != "commits-itself":
		problem = "it did not commit, and got 08007"
	case failure != "" && failure != notReplayed && failure != inDoubt:
		problem = "this error is not allowed"
	}
	if problem != "" {
		t.Errorf("%s: %s (%d rows, sent on %d connections)\n%s\n%s", a, problem, count, a.cut.Carriers(), a.replies, a.cut.Trail())
	}
	switch {
	case failure != "":
		return failure
	case a.cut.Carriers() > 1:
		return replayed
	}
	return acknowledged
}
