// Package commit breaks the connection between proxy and server at exact
// messages, and checks what the client is told against what the database holds.
package commit

import (
	"database/sql"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lib/pq"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The ways that a transaction can end for its client.
const (
	acknowledged = "acknowledged"
	replayed     = "replayed"
	notReplayed  = "ERROR 40001"
	inDoubt      = "ERROR 08007"
)

// shape is one way to commit one row, whose tag stands in for TAG.
type shape struct {
	name  string
	steps []string
	libpq func(db *sql.DB, tag string) error // in place of steps
	// mayFail is the one error that a fault may cause, if any.
	mayFail string
	// seesLocks means that the client is answered for its write before it asks for the commit.
	seesLocks bool
	// varies means that the replies differ from run to run.
	varies bool
}

const (
	insertText  = "Query insert into ledger values ('TAG')"
	insertBound = "Run insert into ledger values ($1) <- TAG"
)

// An autocommit statement can commit while its reply is lost, which only 08007 can express.
var shapes = []shape{
	{name: "explicit-simple", steps: []string{"Query begin", insertText, "Query commit"}, seesLocks: true},
	{name: "explicit-extended", steps: []string{"Run begin | Sync", insertBound + " | Sync", "Run commit | Sync"}, seesLocks: true},
	{name: "explicit-string", steps: []string{"Query begin; insert into ledger values ('TAG'); commit"}, mayFail: inDoubt},
	{name: "explicit-pipeline", steps: []string{"Run begin | " + insertBound + " | Run commit | Sync"}, mayFail: inDoubt},
	{name: "autocommit-simple", steps: []string{insertText}, mayFail: inDoubt},
	{name: "autocommit-extended", steps: []string{insertBound + " | Sync"}, mayFail: inDoubt},
	{name: "autocommit-flushed", steps: []string{insertBound + " | Flush | until CommandComplete", "Sync"}, seesLocks: true},
	{name: "autocommit-copy", steps: []string{"Query copy ledger from stdin -- TAG | until CopyInResponse", "CopyData TAG<0a> | CopyDone | until ReadyForQuery"}, mayFail: inDoubt},
	{name: "autocommit-copy-ahead", steps: []string{"Query copy ledger from stdin -- TAG | CopyData TAG<0a> | CopyDone | until ReadyForQuery"}, mayFail: inDoubt},
	{name: "autocommit-copy-extended", steps: []string{"Run copy ledger from stdin -- TAG | Sync | until CopyInResponse", "CopyData TAG<0a> | CopyDone | Sync | until ReadyForQuery"}, mayFail: inDoubt},
	{name: "repeatable-read", steps: []string{"Query begin isolation level repeatable read", insertText, "Query commit"}, mayFail: notReplayed},
	{name: "diverging", steps: []string{"Query begin", insertText + " returning gen_random_uuid()", "Query commit"}, mayFail: notReplayed, varies: true},
	{name: "commits-itself", steps: []string{"Query do $$ begin insert into ledger values ('TAG'); commit; end $$"}, mayFail: inDoubt},
	// database/sql runs a statement again if lib/pq calls its connection bad.
	{name: "libpq-simple", mayFail: inDoubt, libpq: func(db *sql.DB, tag string) error {
		_, err := db.Exec("insert into ledger values ('" + tag + "')")
		return err
	}},
	{name: "libpq-bound", mayFail: inDoubt, libpq: func(db *sql.DB, tag string) error {
		_, err := db.Exec("insert into ledger values ($1)", tag)
		return err
	}},
}

// slots is how many attempts run at once. Each has a role, and so a backend, of its own.
const slots = 80

type rig struct {
	*testkit.Cluster
	tap   *pgtest.Tap
	async bool // commits are meant to skip the standbys
}

func eachRig(t *testing.T, test func(*testing.T, *rig), configure ...func(member string, f *config.File)) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := &rig{}
		r.Cluster, r.tap = pgtest.StartTapped(t, local.Options{
			Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: 2 * slots,
			Configure: func(member string, f *config.File) {
				testkit.Patient(member, f)
				for _, change := range configure {
					change(member, f)
				}
			},
		})
		setup := "create table ledger (tag text); grant all on ledger to public;"
		for slot := range slots {
			setup += fmt.Sprintf("create role slot%d login password '%s';", slot, pgtest.Password)
		}
		pgtest.Exec(t, r.DSN(0), setup)
		test(t, r)
	})
}

func (r *rig) slotDSN(t *testing.T, slot int) string {
	return pgtest.As(t, r.DSN(0), fmt.Sprint("slot", slot))
}

// rows counts a tag's rows on the primary itself.
func (r *rig) rows(t *testing.T) map[string]int {
	counts := map[string]int{}
	for _, tag := range pgtest.Exec(t, r.PrimaryNode(t).DSN, "select tag from ledger where tag <> 'warm'") {
		counts[tag]++
	}
	return counts
}

// attempt is one run of a shape, with a cut planned.
type attempt struct {
	shape
	direction pgtest.Direction
	after     int
	alive     bool // the primary outlives the cut, and frees the locks

	answered   atomic.Bool // the client has the replies to all but its last step
	knewBefore bool        // it had them when the cut fired
	unwatched  bool        // its session may have had no worker for longSilence

	cut     *pgtest.Cut
	done    chan struct{}
	commit  func(tag string) (pgtest.Replies, error)
	usual   pgtest.Replies
	replies pgtest.Replies
	err     error
}

func (a *attempt) String() string {
	return fmt.Sprintf("%s, cut after %s %d", a.name, a.direction, a.after)
}

// connect also runs the shape once, so that the messages do not depend on what the backend has seen.
func (a *attempt) connect(t *testing.T, r *rig, slot int) (hangUp func()) {
	if dsn := r.slotDSN(t, slot); a.libpq != nil {
		db, err := sql.Open("postgres", dsn)
		testkit.Must(t, err)
		a.commit = func(tag string) (pgtest.Replies, error) { return asReplies(a.libpq(db, tag)) }
		hangUp = func() { testkit.Must(t, db.Close()) }
	} else {
		client := pgtest.Connect(t, dsn)
		a.commit = func(tag string) (pgtest.Replies, error) {
			last := len(a.steps) - 1
			first, err := runSteps(client, a.steps[:last], tag)
			if err != nil || first.Failure() != "" {
				return first, err
			}
			a.answered.Store(true)
			rest, err := runSteps(client, a.steps[last:], tag)
			return append(first, rest...), err
		}
		hangUp = client.Close
	}
	r.awaitMode(t)
	var err error
	if a.usual, err = a.commit("warm"); err != nil || a.usual.Failure() != "" {
		t.Fatalf("%s fails without a fault: %v\n%s", a.name, err, a.usual)
	}
	a.answered.Store(false)
	a.cut, a.done = r.tap.CutTagged(a.direction, a.after), make(chan struct{})
	return hangUp
}

func asReplies(err error) (pgtest.Replies, error) {
	if refusal, ok := errors.AsType[*pq.Error](err); ok {
		return pgtest.Replies{{Type: "ErrorResponse", Brief: refusal.Severity + " " + string(refusal.Code)}}, nil
	}
	return nil, err
}

// runSteps stops at an error, and then checks that the session goes on.
func runSteps(client *pgtest.Client, steps []string, tag string) (pgtest.Replies, error) {
	var all pgtest.Replies
	for _, step := range steps {
		replies, err := client.Do(strings.ReplaceAll(step, "TAG", tag))
		if all = append(all, replies...); err != nil {
			return all, err
		}
		if replies.Failure() == "" {
			continue
		}
		if _, err := client.Must("Sync | Query rollback | Query select 'usable' | until DataRow"); err != nil {
			return all, fmt.Errorf("the session did not stay: %w", err)
		}
		break
	}
	return all, nil
}

// start runs the attempt, and returns when the cut has fired or the attempt is over.
func (a *attempt) start() (fired bool) {
	go func() {
		defer close(a.done)
		a.replies, a.err = a.commit(a.cut.Tag)
	}()
	select {
	case <-a.cut.Fired:
	case <-a.done:
	}
	_, fired = a.cut.Disarm()
	a.knewBefore = a.answered.Load()
	return fired
}

// judge holds what the client was told against the rows that exist.
func (a *attempt) judge(t *testing.T, rows map[string]int) (ending string) {
	t.Helper()
	<-a.done
	count, failure := rows[a.cut.Tag], a.replies.Failure()
	// A write that was answered only in its replay has lost no lock that the client knew of.
	freed := a.alive && a.seesLocks && a.answered.Load() && a.cut.Carriers() == 1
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
	case a.alive && a.seesLocks && a.knewBefore && a.cut.Carriers() > 1:
		problem = "it was replayed after its locks had been freed"
	case failure != "" && failure != a.mayFail && (!freed || failure != notReplayed):
		problem = "this error is not allowed"
	case failure == notReplayed && count != 0:
		problem = "it committed, but the client got 40001"
	case failure == inDoubt && a.cut.Carriers() > 1:
		problem = "it was sent again, and still got 08007"
	case failure == inDoubt && count == 0 && a.name != "commits-itself":
		problem = "it did not commit and could have been replayed"
	case a.name == "repeatable-read" && a.cut.Carriers() > 1:
		problem = "it was replayed"
	}
	if problem != "" {
		t.Errorf("%s: %s (%d rows, sent on %d connections)\n%s", a, problem, count, a.cut.Carriers(), a.replies)
	}
	switch {
	case failure != "":
		return failure
	case a.cut.Carriers() > 1:
		return replayed
	}
	return acknowledged
}

// everyCut plans an attempt for each message of each shape, in the given directions.
func (r *rig) everyCut(t *testing.T, directions ...pgtest.Direction) []*attempt {
	var attempts []*attempt
	for _, s := range shapes {
		for _, direction := range directions {
			counting := &attempt{shape: s, direction: direction, after: math.MaxInt}
			hangUp := counting.connect(t, r, 0)
			counting.start()
			hangUp()
			messages, _ := counting.cut.Disarm()
			if messages == 0 {
				t.Fatalf("the tap saw no %s of %s", direction, s.name)
			}
			for after := range messages {
				attempts = append(attempts, &attempt{shape: s, direction: direction, after: after})
			}
		}
	}
	return attempts
}

// primaryStart tells one primary from the next, even if one node is both.
func (r *rig) primaryStart(t *testing.T) string {
	return pgtest.Exec(t, r.PrimaryNode(t).DSN, "select pg_postmaster_start_time()")[0]
}

// runCuts runs the attempts, many at once. When a batch's cuts have all fired,
// it calls fault with them, and then judges each. It returns the count of each ending.
func (r *rig) runCuts(t *testing.T, attempts []*attempt, fault func(stopped []*attempt)) map[string]int {
	endings, fired := map[string]int{}, 0
	for batch := range slices.Chunk(attempts, slots) {
		r.Healthy(t)
		started := r.primaryStart(t)
		var stopped []*attempt
		var hangUps []func()
		for slot, a := range batch {
			hangUps = append(hangUps, a.connect(t, r, slot))
		}
		r.awaitMode(t)
		for _, a := range batch {
			if a.start() {
				stopped = append(stopped, a)
			}
		}
		fault(stopped)
		for _, a := range batch {
			<-a.done
		}
		rows, alive := r.rows(t), r.primaryStart(t) == started
		for _, a := range batch {
			a.alive = alive
			if ending := a.judge(t, rows); slices.Contains(stopped, a) {
				endings[ending]++
			}
		}
		for _, hangUp := range hangUps {
			hangUp()
		}
		fired += len(stopped)
	}
	t.Logf("%d of %d cuts fired; endings: %v", fired, len(attempts), endings)
	// Only a reply that trails the client's answer can come too late for its cut.
	if fired < len(attempts)-2*len(shapes) {
		t.Errorf("only %d of %d cuts fired", fired, len(attempts))
	}
	return endings
}

func wantEndings(t *testing.T, endings map[string]int, wanted ...string) {
	t.Helper()
	for _, ending := range wanted {
		if endings[ending] == 0 {
			t.Errorf("no attempt ended as %q", ending)
		}
	}
}

func inParallel(attempts []*attempt, do func(*attempt)) {
	var group sync.WaitGroup
	for _, a := range attempts {
		group.Go(func() { do(a) })
	}
	group.Wait()
}

func TestCutAtEveryMessageWithThePrimaryAlive(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		endings := r.runCuts(t, r.everyCut(t, pgtest.ToServer, pgtest.ToProxy), func(stopped []*attempt) {
			inParallel(stopped, func(a *attempt) { a.cut.Sever() })
		})
		wantEndings(t, endings, acknowledged, replayed, notReplayed, inDoubt)
	})
}

func TestCutAtEveryMessageWithThePrimaryDead(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		endings := r.runCuts(t, r.everyCut(t, pgtest.ToServer, pgtest.ToProxy), func([]*attempt) {
			time.Sleep(100 * time.Millisecond) // for the server to act on what has passed
			r.KillPrimary(t)
		})
		wantEndings(t, endings, acknowledged, replayed, notReplayed, inDoubt)
	})
}

// The network fails, and hands the server the rest of the commit only after the client has its answer.
func TestRequestsThatArriveLateCannotCommit(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		endings := r.runCuts(t, r.everyCut(t, pgtest.ToServer), func(stopped []*attempt) {
			inParallel(stopped, func(a *attempt) {
				deliver := a.cut.SeverProxySide()
				<-a.done
				deliver()
			})
		})
		wantEndings(t, endings, replayed, notReplayed, inDoubt)
	})
}

// Every commit is on the primary's disk and on no other when the primary dies.
func TestCommitsThatNoStandbyHasAreNotAcknowledged(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		var attempts []*attempt
		for slot, s := range shapes {
			a := &attempt{shape: s, direction: pgtest.ToProxy, after: math.MaxInt}
			t.Cleanup(a.connect(t, r, slot))
			attempts = append(attempts, a)
		}
		primary := pgtest.Connect(t, r.PrimaryNode(t).DSN)
		(&scene{Cluster: r.Cluster}).strand(t)
		// The one that commits itself goes last, since the others' replies are held from then on.
		started := 0
		for _, last := range []bool{false, true} {
			for _, a := range attempts {
				if (a.name == "commits-itself") == last {
					started++
					go a.start()
				}
			}
			testkit.Eventually(t, "every commit to wait for a standby", func() error {
				waiting := primary.Exec(t, "select pid from pg_stat_activity where wait_event = 'SyncRep' and usename like 'slot%'")
				if len(waiting) < started {
					return fmt.Errorf("%d of %d wait", len(waiting), started)
				}
				return nil
			})
		}
		r.KillPrimary(t)
		inParallel(attempts, func(a *attempt) { <-a.done })
		rows := r.rows(t)
		for _, a := range attempts {
			want := replayed
			if a.mayFail == notReplayed || a.name == "commits-itself" {
				want = a.mayFail
			}
			if ending := a.judge(t, rows); ending != want {
				t.Errorf("%s ended as %q, want %q", a.name, ending, want)
			}
		}
	}, testkit.AwaitSenders)
}

// Half a row could only be followed by a closed connection, which hides the outcome and invites a retry.
func TestCutInsideAReturnedRowKeepsTheSession(t *testing.T) {
	wide := shape{name: "libpq-wide-row", mayFail: inDoubt, libpq: func(db *sql.DB, tag string) error {
		_, err := db.Exec("insert into ledger values ('" + tag + "') returning repeat('x', 4000000)")
		return err
	}}
	eachRig(t, func(t *testing.T, r *rig) {
		for after := range 8 {
			a := &attempt{shape: wide, direction: pgtest.ToProxy, after: after}
			hangUp := a.connect(t, r, 0)
			if a.cut.Midway = true; !a.start() {
				t.Fatalf("%s: the cut did not fire", a)
			}
			a.cut.Sever()
			<-a.done
			a.judge(t, r.rows(t))
			hangUp()
		}
	})
}

func TestSettingFromADeferredTriggerSurvivesACutCommit(t *testing.T) {
	noted := shape{name: "deferred-setting", steps: []string{"Query begin", insertText, "Query commit", "Query select current_setting('app.last') = 'TAG'"}}
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.DSN(0), `create function note() returns trigger language plpgsql as $$ begin perform set_config('app.last', new.tag, false); return null; end $$;
			create constraint trigger note after insert on ledger deferrable initially deferred for each row execute function note()`)
		for after, fired := 0, true; fired; after++ {
			a := &attempt{shape: noted, direction: pgtest.ToProxy, after: after}
			hangUp := a.connect(t, r, 0)
			if fired = a.start(); fired {
				a.cut.Sever()
			}
			<-a.done
			// Only if the value is cut off, and the commit is not, may the session end. It must never see the older value.
			if !slices.Equal(a.replies, a.usual) && !strings.Contains(a.replies.String(), "lost: the setting app.last") {
				t.Errorf("%s: %v\n%s", a, a.err, a.replies)
			}
			hangUp()
		}
	})
}
