package minidb_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/agent/minidb"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

var none minidb.None

func (n *node) promote(t *testing.T, epoch uint64, need int, standbys ...string) {
	call[cluster.History](t, n, "Promote", minidb.Promotion{Epoch: epoch, Quorum: cluster.Quorum{Standbys: standbys, Need: need}})
}

func (n *node) follow(t *testing.T, primary *node, epoch uint64) {
	call[minidb.None](t, n, "Follow", minidb.Upstream{Peer: primary.admin.Peer, Epoch: epoch, As: n.name})
}

func (n *node) settle(t *testing.T) cluster.Position {
	return call[cluster.Settled](t, n, "Settle", none).Position
}

func (n *node) cloneOf(t *testing.T, primary *node) *node {
	testkit.Must(t, minidb.Clone(testkit.Context(t), n.dir, primary.admin.Peer))
	return n.start(t)
}

func (n *node) flushed(t *testing.T) control.LSN {
	return call[control.Positions](t, n, "Positions", none).Flushed
}

// startTrio starts a primary in epoch 2 whose commits wait for need of two standbys, with a table t.
func startTrio(t *testing.T, need int) (a, b, c *node) {
	t.Parallel()
	a = newNode(t, "a").create(t, false).start(t)
	a.promote(t, 2, need, "b", "c")
	b, c = newNode(t, "b").cloneOf(t, a), newNode(t, "c").cloneOf(t, a)
	b.follow(t, a, 2)
	c.follow(t, a, 2)
	pgtest.Exec(t, a.dsn, "create table t (id serial primary key, v text)")
	await(t, b, "select count(*) from t", "0")
	await(t, c, "select count(*) from t", "0")
	return a, b, c
}

// startCommit sends a write and returns once the primary has logged it.
func startCommit(t *testing.T, primary *node, writer *pgtest.Client, sql string) {
	before := primary.flushed(t)
	send(t, writer, sql)
	await(t, primary, fmt.Sprintf("select pg_current_wal_flush_lsn() > '%s'", before), "t")
}

func TestACommitIsInvisibleUntilTheQuorumHasIt(t *testing.T) {
	a, b, c := startTrio(t, 2)
	writer, reader := connect(t, a), connect(t, a)
	pid := writer.Exec(t, "select pg_backend_pid()")[0]
	c.settle(t)
	startCommit(t, a, writer, "set synchronous_commit = off; insert into t (v) values ('x')")
	await(t, b, "select v from t", "x")
	expect(t, reader, "select pg_cancel_backend("+pid+"), pg_terminate_backend("+pid+"), pg_sleep(0.05)", `t t ""`)
	expect(t, reader, "select v from t", "")
	expect(t, reader, "set lock_timeout = 10; insert into t values (1, 'y')", "ERROR 55P03")

	c.follow(t, a, 2)
	await(t, a, "select v from t", "x")
}

func TestAStandbyRefusesWritesUntilItIsPromoted(t *testing.T) {
	a, b, c := startTrio(t, 1)
	pgtest.Exec(t, a.dsn, "insert into t (v) values ('x'), ('y')")
	await(t, b, "select count(*) from t", "2")
	session, inBlock := connect(t, b), connect(t, b)
	for _, sql := range []string{
		"insert into t (v) values ('z')", "update t set v = v where false", "select * from t for update", "select nextval('t_id_seq')",
		"create table u ()", "truncate t", "copy t from stdin", "select pg_current_xact_id()", probe.Barrier,
	} {
		expect(t, session, strings.ReplaceAll(sql, "\n", " "), "ERROR 25006")
	}
	expect(t, inBlock, "begin; select pg_is_in_recovery(), current_setting('transaction_read_only')", "t on")

	a.stop()
	b.promote(t, 3, 1, "a", "c")
	c.follow(t, b, 3)
	replies, err := session.Do("Query insert into t (v) values ('z') returning id")
	testkit.Must(t, err)
	if brief := replies.Brief(); !slices.Contains(brief, "DataRow 3") || !slices.Contains(brief, "ParameterStatus in_hot_standby=off") {
		t.Errorf("after the promotion: %v", brief)
	}
	expect(t, inBlock, "delete from t", "ERROR 25006")
}

func TestADivergedPrimaryNeitherAnswersNorAcknowledges(t *testing.T) {
	a, b, c := startTrio(t, 1)
	b.settle(t)
	c.settle(t)
	startCommit(t, a, connect(t, a), "insert into t (v) values (repeat('lost', 100))")
	a.stop()
	b.promote(t, 3, 1, "a", "c")
	writer := connect(t, b)
	startCommit(t, b, writer, "insert into t (v) values (repeat('kept', 200))")

	a.start(t).follow(t, b, 3)
	expect(t, connect(t, b), "select pg_sleep(0.2), (select count(*) from t)", `"" 0`)
	if _, err := pgtest.Dial(a.dsn, nil); err == nil || !strings.Contains(err.Error(), "57P03") {
		t.Errorf("logging in to the diverged node gave %v", err)
	}

	a.stop()
	a.cloneOf(t, b).follow(t, b, 3)
	expectStep(t, writer, collect, "")
	await(t, a, "select left(v, 4) from t", "kept")
}

func TestReplayDelayHoldsReadsButNotCommitsOrSettling(t *testing.T) {
	a, b, _ := startTrio(t, 2)
	reader := connect(t, b)
	reader.Exec(t, "alter system set recovery_min_apply_delay = '1h'", "select pg_reload_conf()")
	pgtest.Exec(t, a.dsn, "insert into t (v) values ('x')")
	expect(t, reader, "select count(*), pg_last_wal_receive_lsn() > pg_last_wal_replay_lsn() from t", "0 t")
	if row := reader.Exec(t, probe.Position)[0]; !strings.HasPrefix(row, "t ") {
		t.Errorf("the standby's position reads %q", row)
	}
	b.settle(t)
	expect(t, reader, "select count(*) from t", "1")
}

func TestMarkersTellWhatSurvivedAPromotion(t *testing.T) {
	a, b, c := startTrio(t, 1)
	from, writer := call[control.LSN](t, a, "Barrier", none), connect(t, a)
	marked := func(token string) string {
		return strings.ReplaceAll(strings.Replace(probe.Marker, "$1", "'"+token+"'", 1), "\n", " ")
	}
	writer.Exec(t, "insert into t default values; "+marked("kept"), "begin; insert into t default values; "+marked("undone")+"; rollback", marked("idle"))
	c.settle(t)
	call[control.LSN](t, a, "Barrier", none) // so that b is not behind c, which may have the rollback's record
	b.settle(t)
	startCommit(t, a, writer, "insert into t default values; "+marked("lost"))
	b.promote(t, 3, 1, "a", "c")
	c.follow(t, b, 3)

	search := control.Search{From: from, To: call[control.LSN](t, b, "Barrier", none), Tokens: []string{"kept", "undone", "idle", "lost", ""}}
	if got := call[control.Found](t, b, "Search", search).Committed; !slices.Equal(got, []bool{true, false, false, false, false}) {
		t.Errorf("verdicts for %q: %v", search.Tokens, got)
	}
	search.From = 1
	if _, err := minidb.Call[control.Found](testkit.Context(t), b.admin, "Search", search); !errors.Is(err, control.ErrNoEvidence) {
		t.Errorf("a search from before the log gave %v", err)
	}
}

func TestFenceSparesASessionThatOnlyReusesThePID(t *testing.T) {
	t.Parallel()
	n := startStandalone(t)
	conn := testkit.Connect(t, n.dsn)
	var at time.Time
	testkit.Must(t, conn.QueryRow(testkit.Context(t), probe.Backend).Scan(nil, &at))
	_, err := conn.Exec(testkit.Context(t), "begin; select pg_advisory_xact_lock(1)")
	testkit.Must(t, err)
	backend, other := control.Backend{PID: conn.PgConn().PID(), Started: value.Instant(at.Add(-time.Hour)).N}, connect(t, n)
	call[minidb.None](t, n, "Fence", backend)
	expect(t, other, "select pg_try_advisory_xact_lock(1)", "f")
	backend.Started = value.Instant(at.Add(time.Hour)).N // the clock has stepped back since
	call[minidb.None](t, n, "Fence", backend)
	expect(t, other, "select pg_try_advisory_xact_lock(1)", "f")
	backend.Started = value.Instant(at).N
	call[minidb.None](t, n, "Fence", backend)
	expect(t, other, "select pg_try_advisory_xact_lock(1)", "t")
}

func TestPeersVerifyTheClustersCertificate(t *testing.T) {
	t.Parallel()
	peerOf := func(n *node, secret string) minidb.Peer {
		identity, err := control.NewIdentity(strings.Repeat(secret, 8))
		testkit.Must(t, err)
		peer := n.admin.Peer
		peer.CertFile, peer.KeyFile, err = identity.WriteFiles(t.TempDir())
		testkit.Must(t, err)
		return peer
	}
	a, b := newNode(t, "a").create(t, false), newNode(t, "b")
	a.admin.Peer = peerOf(a, "ours")
	var err error
	a.tls, err = minidb.ServerTLS(a.admin.Peer.CertFile, a.admin.Peer.KeyFile)
	testkit.Must(t, err)
	a.start(t).promote(t, 2, 1, "b")
	if err := minidb.Clone(testkit.Context(t), b.dir, peerOf(a, "other")); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("cloning with another cluster's certificate gave %v", err)
	}
	b.cloneOf(t, a).follow(t, a, 2)
	pgtest.Exec(t, a.dsn, "create table t ()")
	await(t, b, "select count(*) from t", "0")
}

func TestLargeTransactionsReachStandbysAmongSmallOnes(t *testing.T) {
	a, b, _ := startTrio(t, 2)
	writers := []*pgtest.Client{connect(t, a), connect(t, a), connect(t, a)}
	for i, rows := range []int{50_000, 1, 50_000} {
		send(t, writers[i], fmt.Sprintf("insert into t (v) select repeat(md5(g::text), 3) from generate_series(1, %d) g", rows))
	}
	await(t, b, "select count(*), count(distinct v) from t", "100001 50000")
	for _, writer := range writers {
		expectStep(t, writer, collect, "")
	}
}
