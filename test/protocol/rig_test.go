// Package protocol checks that a session gets the same replies through a proxy
// as on a connection of its own.
package protocol

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/proxy/session"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

var (
	update = flag.Bool("update", false, "record PostgreSQL 15's replies in the transcripts")
	seed   = flag.Uint64("seed", 1, "of the first random program, and of the places of faults")
	effort = flag.Int("effort", 1, "multiplies the number of random programs and of faults")
)

// createRoles makes alice, the ordinary user that most clients are. She may become clerk.
func createRoles(t *testing.T, adminDSN string) {
	pgtest.Exec(t, adminDSN,
		"create role boss login superuser password 'secret'; create role bob login password 'secret'",
		"create role clerk password 'secret'; create role alice login password 'secret' in role clerk",
		"alter database app owner to alice",
		"create schema neighbour; create sequence neighbour.ids start 9000",
		"grant usage on schema neighbour to public; grant usage on neighbour.ids to public",
		"create database second")
}

// startDirect returns alice's DSN on a bare server.
func startDirect(t *testing.T, version int) string {
	server := testkit.StartPostgres(t, version, "timezone=UTC") // as on a cluster
	createRoles(t, server.DSN)
	return pgtest.As(t, server.DSN, "alice")
}

// rig is a cluster, and a bare server of the same version to compare it with.
type rig struct {
	direct  string
	proxies []string
	cluster *testkit.Cluster
	tap     *pgtest.Tap
}

func startRig(t *testing.T, version int) *rig {
	r := &rig{direct: startDirect(t, version)}
	r.cluster, r.tap = pgtest.StartTapped(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Configure: testkit.Patient})
	createRoles(t, r.cluster.DSN(0))
	for i := range 2 {
		r.proxies = append(r.proxies, pgtest.As(t, r.cluster.DSN(i), "alice"))
	}
	return r
}

// The errors with which the proxy may answer a fault.
const (
	notReplayed = "ERROR 40001"
	inDoubt     = "ERROR 08007"
	stateLost   = "FATAL 08006"
	// locksLost allows only the 40001 of a transaction whose locks others may have had.
	locksLost = "had its locks"
	// rowsChanged allows only that of one whose writes rest on rows that others may have changed.
	rowsChanged = "rows that its writes depend on"
)

// faultError returns the allowed error with which got departs from want. All
// that came before the error must have been right.
func faultError(got, want pgtest.Replies, allowed ...string) (string, bool) {
	for i, reply := range got {
		if i < len(want) && reply == want[i] {
			continue
		}
		// A commit whose reply was cut off can take with it a value that only the backend knew.
		if reply.Brief == stateLost && strings.Contains(reply.Detail, "lost: the setting ") ||
			strings.Contains(reply.Detail, session.Lost) {
			return stateLost, true
		}
		if reply.Brief == notReplayed && slices.ContainsFunc(allowed, func(reason string) bool { return strings.Contains(reply.Detail, reason) }) {
			return notReplayed, true
		}
		return reply.Brief, reply.Type == "ErrorResponse" && slices.Contains(allowed, reply.Brief)
	}
	return "", false
}

// tookASetting reports whether a commit was acknowledged without the report of a
// setting, because the cut took its value. The session must then be ended at once.
func tookASetting(client *pgtest.Client, got, want pgtest.Replies) bool {
	reported := slices.DeleteFunc(slices.Clone(want), func(r pgtest.Reply) bool {
		return r.Type == "ParameterStatus" && !slices.Contains(got, r)
	})
	if !slices.Equal(got, reported) {
		return false
	}
	last, err := client.Do("until EOF")
	return err == nil && last.Failure() == stateLost && strings.Contains(last[0].Detail, "lost: the setting ")
}

// checkUsable fails unless the session can carry on after a fault's ERROR. Where
// the outcome is unknown, so may its settings be, and then it is ended.
func checkUsable(t *testing.T, client *pgtest.Client, failure string) {
	t.Helper()
	if failure == stateLost {
		return
	}
	replies, err := client.Do("CopyFail over | Sync | Query rollback | Query select 1")
	testkit.Must(t, err)
	if failure == inDoubt && client.Ended {
		return
	}
	if !slices.Equal(replies.Of("DataRow"), []string{"1"}) || client.Status != 'I' {
		t.Fatalf("the session is unusable after %s:\n%s", failure, replies)
	}
}

func difference(step fmt.Stringer, got, want pgtest.Replies) string {
	return fmt.Sprintf("%s\n  directly:\n%s\n  through the proxy:\n%s", step, want, got)
}

// neighbours are other sessions of alice that make backends change hands. They
// hold all of one proxy's backends but one. Between two steps of the session
// under test they take the one that it used, and give up another that is full
// of their own state, under the names that the tests use.
type neighbours struct {
	cluster  *testkit.Cluster
	dsn      string
	observer *pgtest.Client // on the primary itself
	holding  []*pgtest.Client
	spare    []*pgtest.Client
	pinned   []string // idle backends that the proxy does not hand out
}

const (
	neighbourState = "set holdfast.pids = backend; set work_mem = '77MB'; set timezone = 'Pacific/Fiji'; set datestyle = 'Postgres, YMD'; " +
		"set application_name = 'neighbour'; set search_path = neighbour; set default_transaction_isolation = 'read uncommitted'; " +
		"set app.a = 'theirs'; set app.b = 'theirs'; set app.c = 'theirs'; set app.tenant = 'theirs'; set app.who = 'theirs'; " +
		"set client_encoding = 'LATIN2'; set client_min_messages = error; set role clerk; prepare q as select 'theirs'"
	neighbourRead = "select current_setting('app.a'), current_setting('app.b'), current_setting('app.c'), " +
		"current_setting('app.tenant'), current_setting('app.who'), current_setting('work_mem'), current_user"
	neighbourRow = "theirs theirs theirs theirs theirs 77MB clerk"
	alicesIdle   = "from pg_stat_activity where usename = 'alice' and datname = 'app' and state = 'idle'"
	mostHeld     = 8
)

func (r *rig) startNeighbours(t *testing.T) *neighbours {
	n := &neighbours{cluster: r.cluster, dsn: r.proxies[0], observer: pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN)}
	t.Cleanup(n.leave)
	return n
}

func (n *neighbours) leave() {
	for _, client := range slices.Concat(n.holding, n.spare) {
		client.Close()
	}
	n.holding, n.spare = nil, nil
}

// reset prepares for a new conversation, and shrinks a pool that has grown.
func (n *neighbours) reset(t *testing.T) {
	n.pinned = nil
	if len(n.holding) > mostHeld {
		for len(n.holding) > 0 {
			n.release(t)
		}
		n.observer.Terminate(t, n.cluster, alicesIdle)
	}
	if len(n.holding) == 0 {
		n.hold(t)
	}
}

func (n *neighbours) swap(t *testing.T) {
	idle := slices.DeleteFunc(n.observer.Exec(t, "select pid "+alicesIdle), func(pid string) bool {
		return slices.Contains(n.pinned, pid)
	})
	if len(idle) == 0 {
		return
	}
	for len(idle) > 0 {
		i := slices.Index(idle, n.hold(t))
		if i < 0 {
			n.pinned = append(n.pinned, idle...)
			break
		}
		idle = slices.Delete(idle, i, i+1)
	}
	n.release(t)
}

// hold takes a backend on the primary and returns its PID. On the way it leaves state on a standby.
func (n *neighbours) hold(t *testing.T) string {
	if len(n.spare) == 0 {
		client, err := pgtest.Dial(n.dsn, nil)
		testkit.Must(t, err)
		client.Exec(t, neighbourState)
		_, err = client.Must("Parse s " + neighbourRead + " | Sync")
		testkit.Must(t, err)
		n.spare = append(n.spare, client)
	}
	client := n.spare[0]
	n.spare, n.holding = n.spare[1:], append(n.holding, client)
	replies, err := client.Must("Call s | Sync | Query begin; execute q | Run select pg_backend_pid(), nextval('ids') | Call s | Close P - | Sync")
	testkit.Must(t, err)
	rows := replies.Of("DataRow")
	if len(rows) != 4 || rows[0] != neighbourRow || rows[1] != "theirs" || rows[3] != neighbourRow {
		t.Fatalf("a neighbour's state was disturbed:\n%s", replies)
	}
	return strings.Fields(rows[2])[0]
}

func (n *neighbours) release(t *testing.T) {
	client := n.holding[0]
	n.holding, n.spare = n.holding[1:], append(n.spare, client)
	client.Exec(t, "rollback")
}

// checkBackendsChangeHands shows that the neighbours do their job.
func checkBackendsChangeHands(t *testing.T, n *neighbours) {
	n.reset(t)
	client := pgtest.Connect(t, n.dsn)
	client.Exec(t, "set holdfast.pids = backend")
	const steps = 20
	changes, last := 0, ""
	for range steps {
		n.swap(t)
		if pid := client.Exec(t, "select pg_backend_pid() where txid_current() > 0")[0]; pid != last {
			changes, last = changes+1, pid
		}
	}
	if changes < steps*3/4 {
		t.Fatalf("the session changed backends %d times in %d steps", changes, steps)
	}
}
