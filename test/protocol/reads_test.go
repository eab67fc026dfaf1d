package protocol

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestReplicasServeFreshReadsWithAndWithoutProbes(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 20)
		createRoles(t, dsn)
		alice := pgtest.Connect(t, pgtest.As(t, dsn, "alice"))
		alice.Exec(t, "create table counter as select 0 as n")
		primary, writes, server := cluster.PrimaryNode(t).DSN, 0, ""
		readOwnWrites := func() {
			for range 10 {
				testkit.Eventually(t, "a replica to serve a read", func() error {
					writes++
					row := alice.Exec(t, "update counter set n = n + 1", "select n, current_setting('holdfast.node') from counter")[0]
					n, name, _ := strings.Cut(row, " ")
					if n != fmt.Sprint(writes) {
						t.Fatalf("%s showed %s after write %d", name, n, writes)
					}
					for _, node := range cluster.Info().Nodes {
						if node.Name == name {
							server = node.DSN
						}
					}
					if server == primary {
						return errors.New("the primary did")
					}
					return nil
				})
			}
		}
		readOwnWrites()

		// The probe needs no privilege, and trusts only a node that has a WAL receiver.
		receiving := func(dsn string) bool {
			return strings.HasPrefix(pgtest.Exec(t, pgtest.As(t, dsn, "alice"), probe.Position)[0], "t ")
		}
		if receiving(primary) {
			t.Error("the primary passes for a standby")
		}
		testkit.Eventually(t, "a standby to vouch for its positions", func() error {
			if !receiving(server) {
				return errors.New("it does not")
			}
			return nil
		})

		pgtest.Exec(t, dsn, "revoke execute on function pg_last_wal_replay_lsn from public")
		readOwnWrites()
	})
}

func TestALongReadThatWasTooEarlyIsCancelledOnItsReplica(t *testing.T) {
	t.Parallel()
	cluster, _ := pgtest.StartTapped(t, local.Options{PGBin: testkit.PGBin(t, 18), Proxies: 1, Backends: 30, Configure: testkit.AwaitSenders})
	dsn, primary := cluster.DSN(0), cluster.PrimaryNode(t).DSN
	keepWriting(t, primary+"?synchronous_commit=local")
	client, sleepers := pgtest.Connect(t, dsn), countSleepers(t, cluster)
	copies := func(want int) func() error {
		return func() error {
			if n := sleepers(); n != want {
				return fmt.Errorf("it runs %d times", n)
			}
			return nil
		}
	}
	for round := 0; metric(t, cluster, "holdfast_reads_too_early_total") < 3; round++ {
		if round == 1000 {
			t.Fatal("too few reads were too early")
		}
		// The replicas have all that the quorum has, and can get no more.
		cluster.Healthy(t)
		resume := testkit.StopSenders(t, primary, "true")
		pgtest.Exec(t, primary, "set synchronous_commit = local", "insert into noise values (2)")
		// A new shape each time, since one that is known to be slow waits for proof.
		_, err := client.Do("Query " + inSlot("select pg_sleep(600) as s@", round) + " | until nothing")
		testkit.Must(t, err)
		testkit.Eventually(t, "the read runs once", copies(1))
		resume()
		wantCancelled(t, dsn, client)
		testkit.Eventually(t, "nothing of it is left", copies(0))
	}
}

// Two reads that are queued together share a backend, and the second then has to wait behind the first.
func TestALongReadThatNobodyWaitsForIsCancelledOnThePrimary(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, 18, 1)
	sleepers := countSleepers(t, cluster)
	holder, first, second := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	locker, console := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), pgtest.Connect(t, strings.Replace(dsn, "/app", "/holdfast", 1))
	holder.Exec(t, "create table gate ()", "begin", "select txid_current()")
	locker.Exec(t, "begin", "lock gate")
	for i, client := range []*pgtest.Client{first, second} {
		_, err := client.Do("Query " + []string{"select from gate", "select pg_sleep(600)"}[i] + " | until nothing")
		testkit.Must(t, err)
		testkit.Eventually(t, "the read is queued", func() error {
			if clients := strings.Join(console.Exec(t, "show clients"), "\n"); strings.Count(clients, "waiting for a backend") <= i {
				return errors.New(clients)
			}
			return nil
		})
	}
	holder.Exec(t, "commit")
	testkit.Eventually(t, "the second read leaves the stack", func() error {
		if metric(t, cluster, "holdfast_reads_moved_total") == 0 {
			return errors.New("it has not")
		}
		return nil
	})
	locker.Exec(t, "rollback")
	if replies, err := first.Do("until ReadyForQuery"); err != nil || replies.Failure() != "" {
		t.Fatalf("%v\n%s", err, replies)
	}
	wantCancelled(t, dsn, second)
	holder.Exec(t, "select txid_current()") // it needs the only backend
	if sleepers() > 0 {
		t.Fatal("the read still runs")
	}
}

// metric returns a counter of the first proxy.
func metric(t *testing.T, cluster *testkit.Cluster, name string) (n int) {
	request, err := http.NewRequestWithContext(testkit.Context(t), http.MethodGet, strings.TrimSuffix(cluster.Info().Proxies[0].HTTP, "/")+"/metrics", nil)
	testkit.Must(t, err)
	response, err := http.DefaultClient.Do(request)
	testkit.Must(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	testkit.Must(t, err)
	_, value, _ := strings.Cut(string(metrics), "\n"+name+" ")
	_, err = fmt.Sscan(value, &n)
	testkit.Must(t, err)
	return n
}

// An error skips the check behind a read, so each one leaves a new backend as suspect as it found it.
func TestReadsThatFailAreAnsweredOnABackendThatHasRunNoOther(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 20)
		client, primary, served := pgtest.Connect(t, dsn), cluster.PrimaryNode(t).Name, map[string]int{}
		testkit.Eventually(t, "a replica to fail several reads", func() error {
			replies, err := client.Do("Run select current_setting('holdfast.node')::int | Sync")
			if testkit.Must(t, err); replies.Failure() != "ERROR 22P02" {
				t.Fatalf("the read got\n%s", replies)
			}
			for _, node := range cluster.Info().Nodes {
				if node.Name != primary && strings.Contains(replies.String(), node.Name) {
					if served[node.Name]++; served[node.Name] == 5 {
						return nil
					}
				}
			}
			return fmt.Errorf("they have failed %v", served)
		})
	})
}
