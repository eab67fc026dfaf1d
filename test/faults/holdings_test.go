package faults_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// holdingsRig is a cluster with two proxies, whose connections to the servers can be cut.
type holdingsRig struct {
	*testkit.Cluster
	tap      *pgtest.Tap
	consoles []*pgtest.Client
}

type holdingsStep struct {
	name string
	run  func(*holdingsRig, *testing.T)
}

// runHoldings has the defaults and no tap, unless it is to be tapped. No end of a connection is proven through a tap,
// so there the first proxy takes unproven locks again.
func runHoldings(t *testing.T, tapped bool, steps ...holdingsStep) {
	t.Parallel()
	for _, version := range []int{15, 18} {
		t.Run(strconv.Itoa(version), func(t *testing.T) {
			t.Parallel()
			r, o := &holdingsRig{}, local.Options{PGBin: testkit.PGBin(t, version), Proxies: 2}
			if tapped {
				o.Configure = func(name string, f *config.File) { f.Proxy.RetakeUnprovenLocks = name == "proxy1" }
				r.Cluster, r.tap = pgtest.StartTapped(t, o)
			} else {
				r.Cluster = testkit.StartCluster(t, o)
			}
			pgtest.Exec(t, r.DSN(0), "create table log (who text); create table counter (n int); insert into counter values (0)")
			for proxy := range 2 {
				r.consoles = append(r.consoles, pgtest.Connect(t, strings.Replace(r.DSN(proxy), "/app", "/holdfast", 1)))
			}
			for _, step := range steps {
				t.Run(step.name, func(t *testing.T) {
					r.Healthy(t)
					step.run(r, t)
				})
			}
		})
	}
}

func TestAdvisoryLocksAcrossAFailover(t *testing.T) {
	runHoldings(t, true,
		holdingsStep{"a lock whose release was in flight is not taken again", (*holdingsRig).releaseInFlight},
		holdingsStep{"a claim is refused if another client has had the lock since the backend's end", (*holdingsRig).overtakenBefore},
		holdingsStep{"by default so is any after a silent cut", (*holdingsRig).silentCut},
		holdingsStep{"a direct connection cannot get ahead of a holder", (*holdingsRig).visitorsAfter},
		holdingsStep{"unless it had the lock on the standby", (*holdingsRig).heldOnStandby},
		holdingsStep{"a listener that has missed a notification ends", (*holdingsRig).missedNotification},
		holdingsStep{"or gets it from the log", (*holdingsRig).copiedNotifications},
		holdingsStep{"one whose hub is listening again goes on", (*holdingsRig).relisteningHub},
		holdingsStep{"one that waits for its notifications goes on", (*holdingsRig).busyListener},
		holdingsStep{"none gets a notification that was rolled back after an error", (*holdingsRig).undoneNotification},
		holdingsStep{"a commit with open savepoints has its copies", (*holdingsRig).openSavepoints},
		holdingsStep{"so has one that only notifies", (*holdingsRig).onlyNotifies},
		holdingsStep{"and one that undoes later work", (*holdingsRig).undoesLaterWork},
	)
}

func TestHoldersAndListenersWithTheDefaults(t *testing.T) {
	runHoldings(t, false,
		holdingsStep{"a small held cursor survives, and a large one pins", (*holdingsRig).cursorsSurvive},
		holdingsStep{"kept cursors answer as PostgreSQL's do", (*holdingsRig).cursorsMatch},
		holdingsStep{"idle holders keep modes, forms and counts", (*holdingsRig).idleHolders},
		holdingsStep{"holders in transactions", (*holdingsRig).busyHolders},
		holdingsStep{"another's rollback does not cost a savepoint its rows", (*holdingsRig).rollbackBesideSavepoint},
		holdingsStep{"a late claim is refused", (*holdingsRig).lateClaim},
		holdingsStep{"so is one whose backend was ended in a blocked write", (*holdingsRig).endedInAWrite},
		holdingsStep{"ten crashes", (*holdingsRig).tenCrashes},
		holdingsStep{"a switchover", (*holdingsRig).switchover},
		holdingsStep{"a listener outlives the roles of others", (*holdingsRig).strangersRoles},
		holdingsStep{"one under blocks that wait for a second connection", (*holdingsRig).twoConnections},
	)
}

// crash returns once other work runs on the next primary.
func (r *holdingsRig) crash(t *testing.T) {
	r.KillPrimary(t)
	pgtest.Exec(t, r.DSN(1), "insert into log values ('other work')")
}

func wantRow(t *testing.T, c *pgtest.Client, sql, want string) {
	t.Helper()
	if got := c.Exec(t, sql); !slices.Equal(got, []string{want}) {
		t.Errorf("%s gave %q, want %q", sql, got, want)
	}
}

func wantFailure(t *testing.T, c *pgtest.Client, sql, want string) {
	t.Helper()
	if replies, _ := c.Do("Query " + sql); replies.Failure() != want {
		t.Errorf("%s should get %q, and got\n%s", sql, want, replies)
	}
}

// wantHeld checks that the holder must free a lock so many times before another session can have it.
func (r *holdingsRig) wantHeld(t *testing.T, holder *pgtest.Client, mode, key string, times int) {
	t.Helper()
	other := pgtest.Connect(t, r.DSN(1))
	for range times {
		wantRow(t, other, "select pg_try_advisory_xact_lock("+key+")", "f")
		wantRow(t, other, "select pg_try_advisory_xact_lock_shared("+key+")", map[string]string{"": "f", "_shared": "t"}[mode])
		wantRow(t, holder, "select pg_advisory_unlock"+mode+"("+key+")", "t")
	}
	wantRow(t, other, "select pg_try_advisory_xact_lock("+key+")", "t")
}

func (r *holdingsRig) session(t *testing.T, proxy int, texts ...string) *pgtest.Client {
	c := pgtest.Connect(t, r.DSN(proxy))
	c.Exec(t, texts...)
	return c
}

// waiter asks for a lock, and returns once the server has it waiting.
func (r *holdingsRig) waiter(t *testing.T, key string) (granted chan error) {
	c, granted := r.patient(t, 1), make(chan error, 1)
	go func() {
		_, err := c.Exec(t.Context(), "select pg_advisory_lock("+key+")")
		granted <- err
	}()
	awaitWaiter(t, r.PrimaryNode(t).DSN, key)
	return granted
}

func awaitWaiter(t *testing.T, primary, key string) {
	testkit.Eventually(t, "the waiter waits", func() error {
		if rows := pgtest.Exec(t, primary, "select from pg_locks where not granted and objid = "+key); len(rows) == 0 {
			return fmt.Errorf("nobody does")
		}
		return nil
	})
}

func (r *holdingsRig) idleHolders(t *testing.T) {
	many := r.session(t, 0, "select pg_advisory_lock(-1)", "select pg_try_advisory_lock('-1'), pg_advisory_lock_shared(2)",
		"select pg_advisory_lock(-3, -4); select pg_try_advisory_lock_shared(2); select pg_advisory_lock(-1)", "select pg_advisory_unlock(-1)",
		"begin", "select pg_advisory_lock(hashtext('rolled back'))", "rollback")
	_, err := many.Must("Parse - select pg_advisory_lock($1, $2) | Bind - - -3 0xfffffffc | Execute - 1 | Execute - 1 | Sync")
	testkit.Must(t, err)
	leader, job := r.session(t, 1, "select pg_advisory_lock(5)"), r.session(t, 1, "select n from counter where pg_try_advisory_lock(n + 6) limit 1")
	wantRow(t, many, "select pg_try_advisory_lock(abs(5))", "f")
	granted := r.waiter(t, "5")
	r.crash(t)
	r.wantHeld(t, many, "", "-1", 2)
	r.wantHeld(t, many, "_shared", "2", 2)
	r.wantHeld(t, many, "", "-3, -4", 2)
	r.wantHeld(t, many, "", "hashtext('rolled back')", 1)
	if wantRow(t, leader, "select 1", "1"); len(granted) > 0 {
		t.Errorf("the waiter's request has ended with %v", <-granted)
		return
	}
	wantRow(t, leader, "select pg_advisory_unlock(5)", "t")
	testkit.Must(t, testkit.Receive(t, granted))

	// A query may have taken a lock any number of times, so an unlock cannot be answered.
	job.Exec(t, "insert into log values ('the job is done')")
	wantRow(t, many, "select pg_try_advisory_lock(6)", "f")
	wantFailure(t, job, "select pg_advisory_unlock(6)", "FATAL 08006")
}

// The log does not say whose subtransaction has aborted, but a backend that is killed has sent every error that it had.
func (r *holdingsRig) rollbackBesideSavepoint(t *testing.T) {
	primary := r.PrimaryNode(t).DSN
	pgtest.Connect(t, primary).Exec(t, "begin", "select pg_advisory_xact_lock(17)")
	nested := r.session(t, 0, "begin", "savepoint a", "insert into log values ('nested')")
	_, err := nested.Do("Query select pg_advisory_xact_lock(17) | until nothing")
	testkit.Must(t, err)
	awaitWaiter(t, primary, "17")
	r.session(t, 1, "begin", "insert into log values ('undone')", "rollback", "insert into log values ('done')")
	old, standbys := r.PrimaryNode(t), r.Standbys(t)
	elect := testkit.Freeze(t, standbys[0].AgentPID, standbys[1].AgentPID)
	defer elect()
	local.KillServer(old.DataDir)
	testkit.Eventually(t, "the proxy hears of its backend's end ahead of the next epoch", func() error {
		if servers := strings.Join(r.consoles[0].Exec(t, "show servers"), " "); strings.Contains(servers, old.Name) {
			return fmt.Errorf("it has %s", servers)
		}
		return nil
	})
	elect()
	_, err = nested.Must("until ReadyForQuery")
	testkit.Must(t, err)
	nested.Exec(t, "commit")
	wantRow(t, nested, "select count(*) from log where who = 'nested'", "1")
}

func (r *holdingsRig) busyHolders(t *testing.T) {
	const timed = "select (case when pg_try_advisory_lock('%d') then extract(epoch from clock_timestamp()) else null end) as acquired"
	wiki := r.session(t, 0, "begin", fmt.Sprintf(timed, 11), "insert into log values ('wiki')", fmt.Sprintf(timed, 12), "select pg_advisory_unlock(12)",
		"select (case(pg_try_advisory_lock('19')) when false then false else pg_advisory_unlock('19') end) as unlocked")
	successor := r.session(t, 1, "select pg_advisory_lock(12)", "begin", "insert into log values ('successor')")
	_, err := successor.Must("Run select pg_try_advisory_lock($1) <- 11 | Run select pg_advisory_lock($1) <- 12 | Sync")
	testkit.Must(t, err)
	snapshot := r.session(t, 0, "begin isolation level repeatable read", "select pg_advisory_lock(13)")
	stale := r.session(t, 1, "select pg_advisory_lock(14)", "begin", "select n from counter", "insert into log values ('stale')")
	pgtest.Exec(t, r.DSN(0), "update counter set n = n + 1")
	r.crash(t)
	wiki.Exec(t, "commit")
	successor.Exec(t, "commit")
	for _, c := range []*pgtest.Client{snapshot, stale} {
		wantFailure(t, c, "select 1", "ERROR 40001")
		c.Exec(t, "rollback")
	}
	wantRow(t, stale, "select string_agg(who, ',' order by who) from log where who in ('wiki', 'successor', 'stale')", "successor,wiki")
	r.wantHeld(t, wiki, "", "11", 1)
	r.wantHeld(t, successor, "", "12", 2)
	r.wantHeld(t, snapshot, "", "13", 1)
	r.wantHeld(t, stale, "", "14", 1)
}

func (r *holdingsRig) releaseInFlight(t *testing.T) {
	var holders []*pgtest.Client
	for i, unlock := range []string{"select %s pg_advisory_unlock(20)", "select %s pg_advisory_unlock_all()", "begin; update counter set n = n; select %s pg_advisory_unlock(22)"} {
		holder, cut := r.session(t, 0, fmt.Sprintf("select pg_advisory_lock(%d)", 20+i)), r.tap.CutTagged(pgtest.ToProxy, 0)
		_, err := holder.Do("Query " + fmt.Sprintf(unlock, "/* "+cut.Tag+" */") + " | until nothing")
		testkit.Must(t, err)
		testkit.Receive(t, cut.Fired)
		holders = append(holders, holder)
	}
	next := r.session(t, 0, "select pg_advisory_lock(20), pg_advisory_lock(21)")
	r.crash(t)
	if replies, err := holders[0].Do("until ReadyForQuery"); err != nil || !slices.Equal(replies.Of("DataRow"), []string{"t"}) || len(replies) != 4 {
		t.Errorf("the unlock got %v\n%s", err, replies)
	}
	if replies, _ := holders[1].Do("until ReadyForQuery"); replies.Failure() != "FATAL 08006" {
		t.Errorf("the unlock of all got\n%s", replies)
	}
	if replies, _ := holders[2].Do("until ReadyForQuery"); replies.Failure() != "FATAL 08006" {
		t.Errorf("a write ahead of its unlock got\n%s", replies)
	}
	wantRow(t, holders[0], "select pg_try_advisory_lock(20)", "f")
	r.wantHeld(t, next, "", "20", 1)
	r.wantHeld(t, next, "", "21", 1)
}

func (r *holdingsRig) pauseFirstProxy(t *testing.T) (resume func()) {
	resume = testkit.Freeze(t, r.ProxyPIDs("proxy1")...)
	t.Cleanup(resume)
	return resume
}

func (r *holdingsRig) lateClaim(t *testing.T) {
	holder, resume := r.session(t, 0, "select pg_advisory_lock(30)"), r.pauseFirstProxy(t)
	r.crash(t)
	pgtest.Exec(t, r.DSN(1), "select pg_advisory_lock(30)", "select pg_advisory_unlock(30)")
	resume()
	wantFailure(t, holder, "select 1", "FATAL 08006")
}

// The first proxy hears of its backends' end and of the crash together, and is in time.
func (r *holdingsRig) overtakenBefore(t *testing.T) {
	for _, overtake := range []func(){
		func() { pgtest.Exec(t, r.DSN(1), "select pg_advisory_lock(40)", "select pg_advisory_unlock(40)") },
		func() {
			pgtest.Exec(t, r.DSN(1), "select pg_advisory_xact_lock(40); insert into log values ('overtaker')")
		},
		func() {
			pgtest.Exec(t, r.PrimaryNode(t).DSN, "select pg_advisory_lock(40)", "insert into log values ('overtaker')")
		},
	} {
		r.Healthy(t)
		cut := r.tap.CutTagged(pgtest.ToProxy, 1<<20)
		severed, terminated := r.session(t, 0, "select pg_advisory_lock(40) -- "+cut.Tag), r.session(t, 0, "select pg_advisory_lock(41)")
		resume := r.pauseFirstProxy(t)
		cut.SeverCarriers()
		overtake()
		pgtest.Exec(t, r.PrimaryNode(t).DSN, "select pg_terminate_backend(pid) from pg_locks where locktype = 'advisory' and objid = 41", "select pg_advisory_lock(41)")
		r.crashBehind(t, resume)
		wantFailure(t, severed, "select 1", "FATAL 08006")
		wantFailure(t, terminated, "select 1", "FATAL 08006")
	}
}

// The taker writes nothing, and the proxy hears of the cut and of the crash together.
func (r *holdingsRig) silentCut(t *testing.T) {
	cut := r.tap.CutTagged(pgtest.ToProxy, 1<<20)
	holder := r.session(t, 1, "select pg_advisory_lock(45) -- "+cut.Tag)
	resume := testkit.Freeze(t, r.ProxyPIDs("proxy2")...)
	t.Cleanup(resume)
	cut.SeverCarriers()
	pgtest.Exec(t, r.PrimaryNode(t).DSN, "select pg_advisory_xact_lock(45)")
	r.crashBehind(t, resume)
	wantFailure(t, holder, "select 1", "FATAL 08006")
}

// crashBehind resumes a proxy once the primary is dead, and in time for the election.
func (r *holdingsRig) crashBehind(t *testing.T, resume func()) {
	primary := r.PrimaryNode(t)
	var voters []int
	for _, n := range r.Standbys(t) {
		pid, err := strconv.Atoi(pgtest.Exec(t, n.DSN, "select pid from pg_stat_activity where backend_type = 'startup'")[0])
		testkit.Must(t, err)
		voters = append(voters, pid)
	}
	defer testkit.Freeze(t, voters...)()
	local.KillServer(primary.DataDir)
	resume()
	for _, console := range r.consoles {
		console.Exec(t, "show state")
	}
}

// PostgreSQL then closes the connection without a word, as if the backend had been killed.
func (r *holdingsRig) endedInAWrite(t *testing.T) {
	direct := pgtest.Connect(t, r.PrimaryNode(t).DSN)
	direct.Exec(t, "begin", "lock counter")
	holder := r.session(t, 0, "select pg_advisory_lock(46)")
	_, err := holder.Do("Query select repeat('x', 1000) from counter, generate_series(1, 30000) | until nothing")
	testkit.Must(t, err)
	await := func(event string) {
		testkit.Eventually(t, "the holder waits for "+event, func() error {
			if direct.Exec(t, "select pg_stat_clear_snapshot()"); direct.Exec(t, "select 1 from pg_stat_activity where wait_event = '"+event+"'") == nil {
				return fmt.Errorf("not yet")
			}
			return nil
		})
	}
	await("relation")
	resume := r.pauseFirstProxy(t)
	direct.Exec(t, "rollback")
	await("ClientWrite")
	direct.Exec(t, "select pg_terminate_backend(pid) from pg_stat_activity where wait_event = 'ClientWrite'", "select pg_advisory_xact_lock(46)")
	r.crashBehind(t, resume)
	if replies, _ := holder.Do("until ReadyForQuery"); !holder.Ended && replies.Failure() != "FATAL 08006" {
		t.Errorf("the holder goes on after %q", replies.Failure())
	}
}

// failOverAheadOfClaims returns the new primary while the tap keeps back the statements that take locks again.
func (r *holdingsRig) failOverAheadOfClaims(t *testing.T) (primary string, resume func()) {
	resume = r.tap.Hold("pg_catalog.pg_advisory_lock(")
	t.Cleanup(resume)
	return crashForNext(t, r.Cluster).DSN, resume
}

// The visitors come and go, and write nothing. A waiter that is first in the queue does get its lock.
func (r *holdingsRig) visitorsAfter(t *testing.T) {
	holder, ousted := r.session(t, 0, "select pg_advisory_lock(50), pg_advisory_lock_shared(50), pg_advisory_lock_shared(51)"), r.session(t, 0, "select pg_advisory_lock(52)")
	primary, resume := r.failOverAheadOfClaims(t)
	visitor, waiter := pgtest.Connect(t, primary), pgtest.Connect(t, primary)
	wantRow(t, visitor, "select pg_try_advisory_xact_lock_shared(50) or pg_try_advisory_xact_lock(51)", "f")
	_, err := waiter.Do("Query select pg_advisory_xact_lock(52) | until nothing")
	testkit.Must(t, err)
	awaitWaiter(t, primary, "52")
	visitor.Exec(t, "insert into log values ('a monitor')")
	visitor.Close()
	resume()
	wantFailure(t, ousted, "select 1", "FATAL 08006")
	_, err = waiter.Must("until ReadyForQuery")
	testkit.Must(t, err)
	wantRow(t, holder, "select pg_advisory_unlock_shared(50)", "t")
	r.wantHeld(t, holder, "", "50", 1)
	r.wantHeld(t, holder, "_shared", "51", 1)
}

func (r *holdingsRig) heldOnStandby(t *testing.T) {
	holder, visitors := r.session(t, 0, "select pg_advisory_lock(55)"), map[string]*pgtest.Client{}
	for _, standby := range r.Standbys(t) {
		visitors[standby.DSN] = pgtest.Connect(t, standby.DSN)
		visitors[standby.DSN].Exec(t, "select pg_advisory_lock(55)")
	}
	primary, resume := r.failOverAheadOfClaims(t)
	wantRow(t, visitors[primary], "select pg_advisory_unlock(55)", "t")
	resume()
	wantFailure(t, holder, "select 1", "FATAL 08006")
}

// patient returns a client that waits for a reply for as long as it is told to.
func (r *holdingsRig) patient(t *testing.T, proxy int) *pgx.Conn {
	conn, err := pgx.Connect(testkit.Context(t), r.DSN(proxy))
	testkit.Must(t, err)
	t.Cleanup(func() { conn.PgConn().Conn().Close() })
	return conn
}

func (r *holdingsRig) listener(t *testing.T, proxy int, channel string) *pgx.Conn {
	conn := r.patient(t, proxy)
	_, err := conn.Exec(testkit.Context(t), "listen "+channel)
	testkit.Must(t, err)
	return conn
}

func wantNotification(t *testing.T, conn *pgx.Conn, payload string) {
	t.Helper()
	if n, err := conn.WaitForNotification(testkit.Context(t)); err != nil || n.Payload != payload {
		t.Fatalf("the listener got %+v, %v, want %q", n, err, payload)
	}
}

// contend has two sessions write and try for a lock, back to back, until the test ends.
func (r *holdingsRig) contend(t *testing.T, key string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var contenders sync.WaitGroup
	for proxy := range 2 {
		c := pgtest.Connect(t, r.DSN(proxy))
		contenders.Go(func() {
			for ctx.Err() == nil {
				replies, err := c.Do("Query select pg_try_advisory_lock(" + key + ") | Query insert into log values ('contender')")
				if err != nil || slices.Contains(replies.Of("DataRow"), "t") {
					t.Errorf("a contender got %v\n%s", err, replies)
					return
				}
			}
		})
	}
	return func() { cancel(); contenders.Wait() }
}

func (r *holdingsRig) tenCrashes(t *testing.T) {
	holder, listeners := r.session(t, 0, "select pg_advisory_lock(60)", "select pg_advisory_lock(60)"), []*pgx.Conn{r.listener(t, 0, "news"), r.listener(t, 1, "news")}
	granted, stop := r.waiter(t, "60"), r.contend(t, "60")
	defer stop()
	var outages time.Duration // at most, since the waiter asked
	notify := func(payload string) {
		pgtest.Exec(t, r.DSN(1), "notify news, '"+payload+"'")
		for _, l := range listeners {
			wantNotification(t, l, payload)
		}
	}
	for i := range 10 {
		r.Healthy(t)
		if i%2 == 1 {
			holder.Exec(t, "begin", "insert into log values ('holder')")
		}
		notify(fmt.Sprint("before ", i))
		began := time.Now()
		r.KillPrimary(t)
		notify(fmt.Sprint("after ", i))
		holder.Exec(t, "select 1; commit")
		testkit.Eventually(t, "the waiter to wait again, or to be refused", func() error {
			if len(granted) == 0 && len(pgtest.Exec(t, r.PrimaryNode(t).DSN, "select from pg_locks where not granted and objid = 60")) == 0 {
				return fmt.Errorf("it does neither")
			}
			return nil
		})
		// All of a request's waits for a primary share one limit, which ten slow failovers can use up.
		if outages += time.Since(began); len(granted) > 0 && outages > 9*time.Second {
			if err := <-granted; err == nil || !strings.Contains(err.Error(), "57P03") && !strings.Contains(err.Error(), "08007") {
				t.Fatalf("the waiter's request has ended with %v", err)
			}
			granted, outages = r.waiter(t, "60"), 0
		}
	}
	stop()
	wantRow(t, holder, "select count(*) from log where who = 'holder'", "5")
	if wantRow(t, holder, "select pg_advisory_unlock(60)", "t"); len(granted) > 0 {
		t.Fatalf("the waiter's request has ended with %v", <-granted)
	}
	wantRow(t, holder, "select pg_advisory_unlock(60)", "t")
	testkit.Must(t, testkit.Receive(t, granted))
}

// A dying primary's backends end one by one, so a hub can lose a second one.
func (r *holdingsRig) relisteningHub(t *testing.T) {
	listener := r.listener(t, 0, "again")
	release := r.tap.Hold(`LISTEN "again"`)
	pgtest.Exec(t, r.PrimaryNode(t).DSN, "select pg_terminate_backend(pid, 10000) from pg_stat_activity where usename = user and datname = current_database() and pid <> pg_backend_pid()")
	pgtest.Exec(t, r.DSN(0), "insert into log values ('meanwhile')", "insert into log values ('meanwhile')") // the hub goes first
	r.KillPrimary(t)
	release()
	pgtest.Exec(t, r.DSN(1), "notify again, 'after'")
	wantNotification(t, listener, "after")
}

// The crash cuts into the round trip with which a listener's request ends.
func (r *holdingsRig) busyListener(t *testing.T) {
	listener, answered := r.listener(t, 0, "busy"), make(chan error, 1)
	release := r.tap.Hold(`LISTEN "` + probe.SenderChannel + "\"\x00")
	go func() {
		_, err := listener.Exec(t.Context(), "insert into log values ('listener')")
		answered <- err
	}()
	testkit.Eventually(t, "the listener's write has committed", func() error {
		if len(pgtest.Exec(t, r.DSN(0), "select from log where who = 'listener' for update")) == 0 {
			return fmt.Errorf("it has not")
		}
		return nil
	})
	r.KillPrimary(t)
	release()
	pgtest.Exec(t, r.DSN(1), "notify busy, 'after'")
	testkit.Must(t, testkit.Receive(t, answered))
	wantNotification(t, listener, "after")
}

// listenerBehind returns one whose hub's connection was cut while its proxy stood still, something was committed, and the primary died.
func (r *holdingsRig) listenerBehind(t *testing.T, commit func(channel string)) (listener *pgx.Conn, channel string) {
	r.Healthy(t)
	cut := r.tap.CutTagged(pgtest.ToProxy, 1<<20)
	listener = r.listener(t, 0, cut.Tag)
	pgtest.Exec(t, r.DSN(1), "insert into log values ('heard'); notify "+cut.Tag+", 'heard'")
	wantNotification(t, listener, "heard")
	resume := r.pauseFirstProxy(t)
	cut.SeverCarriers()
	commit(cut.Tag)
	r.crashBehind(t, resume)
	return listener, cut.Tag
}

func (r *holdingsRig) missedNotification(t *testing.T) {
	const write = "; insert into log values ('so the commit waits for the standbys')"
	pgtest.Exec(t, r.DSN(0), "create function announce(text) returns void language plpgsql as $$begin perform pg_notify($1, 'missed'); end$$")
	for sql, direct := range map[string]bool{
		"notify CHANNEL; select announce('CHANNEL')" + write:                                                        false,
		"begin; savepoint s; notify CHANNEL; rollback to s; release s; notify CHANNEL, 'kept'" + write + "; commit": false,
		"select announce('CHANNEL')" + write:                                                                        true,
		"select pg_logical_emit_message(true, 'holdfast', 'notified:410000000b00000001630000')":                     true,
	} {
		listener, _ := r.listenerBehind(t, func(channel string) {
			pgtest.Exec(t, map[bool]string{false: r.DSN(1), true: r.PrimaryNode(t).DSN}[direct], strings.ReplaceAll(sql, "CHANNEL", channel))
		})
		if _, err := listener.WaitForNotification(testkit.Context(t)); err == nil || !strings.Contains(err.Error(), "08006") {
			t.Errorf("after %s, the listener got %v", sql, err)
		}
	}
}

func (r *holdingsRig) copiedNotifications(t *testing.T) {
	listener, channel := r.listenerBehind(t, func(channel string) {
		_, err := r.session(t, 1).Must(strings.ReplaceAll("Query insert into log values ('a'); notify CHANNEL, 'it''s'; notify CHANNEL; notify other; select pg_notify('CHANNEL', '') | "+
			"Query begin | Run select pg_catalog.pg_notify($1, $2::text) <- CHANNEL é | Sync | Query insert into log values ('b') | Query commit", "CHANNEL", channel))
		testkit.Must(t, err)
		r.session(t, 1, "begin", "create function pg_temp.f() returns int language sql as 'select 1'; select pg_temp.f(); drop function pg_temp.f()", "insert into log values ('c')", "commit")
	})
	testkit.Must(t, listener.Ping(testkit.Context(t))) // it waits until its proxy, which may have been late, is listening again
	pgtest.Exec(t, r.DSN(1), "notify "+channel+", 'next'")
	for _, payload := range []string{"it's", "", "é", "next"} {
		wantNotification(t, listener, payload)
	}
}

func (r *holdingsRig) undoneNotification(t *testing.T) {
	listener, _ := r.listenerBehind(t, func(channel string) {
		c := r.session(t, 1, "begin", "savepoint s", "notify "+channel+", 'undone'")
		wantFailure(t, c, "select 1/0", "ERROR 22012")
		c.Exec(t, "rollback to s", "release s", "insert into log values ('a')", "commit")
	})
	if n, err := listener.WaitForNotification(testkit.Context(t)); err == nil || !strings.Contains(err.Error(), "08006") {
		t.Errorf("the listener got %+v, %v", n, err)
	}
}

func (r *holdingsRig) openSavepoints(t *testing.T) {
	listener, channel := r.listenerBehind(t, func(channel string) {
		r.session(t, 1, "begin", "savepoint s", "insert into log values ('a')", "commit",
			"begin", "savepoint s", "insert into log values ('b')", "savepoint t", "notify "+channel+", 'nested'", "commit")
	})
	wantNotification(t, listener, "nested") // so its proxy, which may have been late, is listening again
	pgtest.Exec(t, r.DSN(1), "notify "+channel+", 'next'")
	wantNotification(t, listener, "next")
}

// The first is of another database, which the WAL does not show either.
func (r *holdingsRig) onlyNotifies(t *testing.T) {
	pgtest.Exec(t, r.DSN(1), "create database elsewhere")
	elsewhere := pgtest.Connect(t, strings.Replace(r.DSN(1), "/app", "/elsewhere", 1))
	elsewhere.Exec(t, "notify early")
	listener, channel := r.listenerBehind(t, func(channel string) {
		elsewhere.Exec(t, "notify "+channel+", 'elsewhere'")
		_, err := r.session(t, 1).Must("Query notify " + channel + ", 'simple' | Run select pg_notify($1, $2) <- " + channel + " extended | Sync")
		testkit.Must(t, err)
	})
	r.wantCopies(t, listener, channel, "simple", "extended")
}

func (r *holdingsRig) undoesLaterWork(t *testing.T) {
	listener, channel := r.listenerBehind(t, func(channel string) {
		c := r.session(t, 1, "begin", "insert into log values ('a')", "savepoint s", "notify "+channel+", 'kept'", "savepoint s")
		wantFailure(t, c, "select 1/0", "ERROR 22012")
		c.Exec(t, "rollback to s", "notify "+channel+", 'too'", "commit")
	})
	r.wantCopies(t, listener, channel, "kept", "too")
}

// wantCopies checks that the listener gets those notifications and no more, and goes on.
func (r *holdingsRig) wantCopies(t *testing.T, listener *pgx.Conn, channel string, payloads ...string) {
	t.Helper()
	for _, payload := range payloads {
		wantNotification(t, listener, payload) // so its proxy, which may have been late, is listening again
	}
	pgtest.Exec(t, r.DSN(1), "notify "+channel+", 'next'")
	wantNotification(t, listener, "next")
}

// The role that listened first is dropped, and the one that logged in last may not do so again.
func (r *holdingsRig) strangersRoles(t *testing.T) {
	listenAs := func(role string) *pgx.Conn {
		pgtest.Exec(t, r.DSN(0), "create role "+role+" login password 'secret'")
		config, err := pgx.ParseConfig(r.DSN(0))
		testkit.Must(t, err)
		config.User, config.Password = role, "secret"
		conn, err := pgx.ConnectConfig(testkit.Context(t), config)
		testkit.Must(t, err)
		t.Cleanup(func() { conn.PgConn().Conn().Close() })
		_, err = conn.Exec(testkit.Context(t), "listen roles")
		testkit.Must(t, err)
		return conn
	}
	first, listener := listenAs("first"), listenAs("second")
	listenAs("third")
	testkit.Must(t, first.Close(testkit.Context(t)))
	pgtest.Exec(t, r.DSN(1), "drop role first", "alter role third nologin", "notify roles, 'before'")
	wantNotification(t, listener, "before")
	testkit.Must(t, r.Switchover(testkit.Context(t), ""))
	testkit.Must(t, listener.Ping(testkit.Context(t))) // it waits until the proxy is listening again
	pgtest.Exec(t, r.DSN(1), "notify roles, 'after'")
	wantNotification(t, listener, "after")
}

// The blocks overlap, so that there is no moment without one.
func (r *holdingsRig) twoConnections(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var users sync.WaitGroup
	for i := range 6 {
		main, cache := r.session(t, i%2, "begin", "insert into log values ('page')"), r.session(t, 1-i%2)
		users.Go(func() {
			for ctx.Err() == nil {
				_, err := cache.Must(strings.Repeat("Query insert into log select pg_sleep(0.01) | ", 5+i) + "Query select 1")
				if err == nil {
					_, err = main.Must("Query commit | Query begin | Query insert into log values ('page')")
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	err := r.Switchover(testkit.Context(t), "")
	stop()
	users.Wait()
	testkit.Must(t, err)
}

func (r *holdingsRig) switchover(t *testing.T) {
	holder, listener := r.session(t, 0, "select pg_advisory_lock(70)"), r.listener(t, 0, "news")
	granted := r.waiter(t, "70")
	pgtest.Exec(t, r.PrimaryNode(t).DSN, "notify news, 'direct'")
	wantNotification(t, listener, "direct")
	snapshot := r.session(t, 1, "begin isolation level repeatable read", "update counter set n = n + 1")
	brief := r.session(t, 0, "create temp table scratch as select 1")
	switched, console := make(chan error, 1), r.consoles[0]
	go func() { switched <- r.Switchover(testkit.Context(t), "") }()
	for !strings.Contains(fmt.Sprint(console.Exec(t, "show state")), "switching") && len(switched) == 0 {
		time.Sleep(time.Millisecond)
	}
	snapshot.Exec(t, "select 1", "commit")
	for range 50 {
		wantRow(t, brief, "table scratch", "1")
	}
	brief.Exec(t, "drop table scratch")
	testkit.Must(t, testkit.Receive(t, switched))
	brief.Exec(t, "notify news, 'switched'")
	wantNotification(t, listener, "switched")
	wantRow(t, holder, "select pg_advisory_unlock(70)", "t")
	testkit.Must(t, testkit.Receive(t, granted))
}
