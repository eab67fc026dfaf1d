package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// pair is two writers on the one backend of a cluster. The leader's commit
// waits for the standbys until resume, and the follower has been sent behind it.
type pair struct {
	*testkit.Cluster
	leader, follower *pgtest.Client
	led, followed    func() string // wait for the answer, and return its error or "ok"
	resume           func()
}

func begin(client *pgtest.Client, step string) (await func() string) {
	done := make(chan string, 1)
	go func() {
		switch replies, err := client.Do(step); {
		case err != nil:
			done <- err.Error()
		case replies.Failure() != "":
			done <- replies.Failure()
		default:
			done <- "ok"
		}
	}()
	return func() string { return <-done } // Do has a deadline
}

// awaitConsole waits until a row of the console's view holds the words.
func awaitConsole(t *testing.T, c *testkit.Cluster, view, words string) {
	t.Helper()
	console := pgtest.Connect(t, strings.Replace(c.DSN(0), "/app", "/holdfast", 1))
	testkit.Eventually(t, fmt.Sprintf("%s shows %q", view, words), func() error {
		if rows := console.Exec(t, "show "+view); !slices.ContainsFunc(rows, func(row string) bool { return strings.Contains(row, words) }) {
			return fmt.Errorf("it shows %q", rows)
		}
		return nil
	})
}

func awaitEvent(t *testing.T, primary *pgtest.Client, event string) {
	t.Helper()
	testkit.Eventually(t, "a client's backend waits for "+event, func() error {
		if len(primary.Exec(t, "select pid from pg_stat_activity where usename = 'writer' and wait_event = '"+event+"'")) == 0 {
			return fmt.Errorf("none does")
		}
		return nil
	})
}

const signedRow = "insert into signed (who) values (current_setting('app.who'))"

func writer(t *testing.T, c *testkit.Cluster, who string) *pgtest.Client {
	client := pgtest.Connect(t, pgtest.As(t, c.DSN(0), "writer"))
	client.Exec(t, "set app.who = "+who, signedRow)
	return client
}

func newPair(t *testing.T, c *testkit.Cluster, leaderStep, followerStep string) *pair {
	c.Healthy(t)
	p := &pair{Cluster: c, leader: writer(t, c, "leader"), follower: writer(t, c, "follower")}
	primary := pgtest.Connect(t, c.PrimaryNode(t).DSN)
	primary.Exec(t, "truncate signed restart identity")
	p.resume = testkit.StopSenders(t, c.PrimaryNode(t).DSN, "true")
	p.led = begin(p.leader, leaderStep)
	awaitEvent(t, primary, "SyncRep")
	p.followed = begin(p.follower, followerStep)
	return p
}

func TestAWriteFollowsACommitOnItsBackend(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: 1, Configure: testkit.AwaitSenders})
		pgtest.Exec(t, c.PrimaryNode(t).DSN, fmt.Sprintf(`create role writer login superuser password '%s';
			create table signed (id serial, who text);
			create table parents (id int primary key); insert into parents values (1);
			create table children (parent int references parents deferrable initially deferred)`, pgtest.Password))
		expect := func(t *testing.T, got string, want string) {
			t.Helper()
			if !strings.Contains(got, want) {
				t.Errorf("got %q, want %q", got, want)
			}
		}
		const insert, slowInsert = "Run " + signedRow + " | Sync", "Query insert into signed (who) select 'slow' from pg_sleep(600)"
		for _, test := range []struct {
			name, follower, rows string
			run                  func(t *testing.T, p *pair)
		}{
			{"each keeps its own settings and sequence values", insert, "leader follower", func(t *testing.T, p *pair) {
				p.resume()
				expect(t, p.led()+p.followed(), "okok")
				expect(t, p.leader.Exec(t, "select lastval()")[0]+p.follower.Exec(t, "select lastval()")[0], "12")
			}},
			{"the leader's client leaves", insert, "leader follower", func(t *testing.T, p *pair) {
				p.leader.Close()
				awaitFollower(t, p.Cluster) // by which time the proxy has seen it go
				p.resume()
				expect(t, p.followed(), "ok")
			}},
			{"the follower's client leaves after its write", insert, "leader follower", func(t *testing.T, p *pair) {
				p.follower.Close()
				awaitFollower(t, p.Cluster)
				p.resume()
				expect(t, p.led(), "ok")
				p.leader.Exec(t, "select txid_current()") // which has the one backend after it
			}},
			{"the follower's client leaves in its block", "Run begin | Run" + strings.TrimPrefix(slowInsert, "Query") + " | Sync", "leader leader", func(t *testing.T, p *pair) {
				p.follower.Close()
				awaitConsole(t, p.Cluster, "pools", "writer 1 ")
				p.resume()
				expect(t, p.led(), "ok")
				p.leader.Exec(t, signedRow)
			}},
			{"both cancel", slowInsert, "leader", func(t *testing.T, p *pair) {
				testkit.Must(t, pgtest.Cancel(p.DSN(0), p.leader.CancelRequest()))
				testkit.Must(t, pgtest.Cancel(p.DSN(0), p.follower.CancelRequest()))
				p.resume()
				expect(t, p.led(), "ok")
				expect(t, p.followed(), "57014")
			}},
			{"the primary dies", insert, "leader follower", func(t *testing.T, p *pair) {
				p.KillPrimary(t)
				expect(t, p.led()+p.followed(), "okok")
			}},
		} {
			t.Run(test.name, func(t *testing.T) {
				p := newPair(t, c, "Query "+signedRow, test.follower)
				awaitFollower(t, c)
				test.run(t, p)
				rows := pgtest.Exec(t, c.PrimaryNode(t).DSN, "select who from signed order by who desc")
				if got := strings.Join(rows, " "); got != test.rows {
					t.Errorf("the table has %q, want %q", got, test.rows)
				}
			})
		}

		t.Run("a slow statement follows its like", func(t *testing.T) {
			// It is slow by its own doing, in every run that the proxy has seen.
			const slowRow = "Query insert into signed (who) select 'slow' from pg_sleep(0.2)"
			c.Healthy(t)
			teacher := writer(t, c, "teacher")
			for range 6 {
				expect(t, begin(teacher, slowRow)(), "ok")
			}
			p := newPair(t, c, slowRow, slowRow)
			awaitFollower(t, c)
			p.resume()
			expect(t, p.led()+p.followed(), "okok")
		})

		t.Run("not one that may wait for a lock", func(t *testing.T) {
			c.Healthy(t)
			leader, follower := writer(t, c, "leader"), writer(t, c, "follower")
			locker, primary := pgtest.Connect(t, c.PrimaryNode(t).DSN), pgtest.Connect(t, c.PrimaryNode(t).DSN)
			leader.Exec(t, "insert into children values (1)")
			locker.Exec(t, "begin", "select from parents for update")
			led := begin(leader, "Query insert into children values (1)")
			awaitEvent(t, primary, "transactionid")
			followed := begin(follower, insert)
			awaitConsole(t, c, "pools", "writer 1 1 ")
			locker.Exec(t, "rollback")
			expect(t, led()+followed(), "okok")
		})

		t.Run("not one that pins its session", func(t *testing.T) {
			leader, follower, primary := writer(t, c, "leader"), writer(t, c, "follower"), pgtest.Connect(t, c.PrimaryNode(t).DSN)
			leader.Exec(t, "begin", signedRow)
			expect(t, begin(leader, "Run select set_config($1, $2, true) <- seed 0.5 | Sync")(), "ok")
			resume := testkit.StopSenders(t, c.PrimaryNode(t).DSN, "true")
			led := begin(leader, "Query commit")
			awaitEvent(t, primary, "SyncRep")
			followed := begin(follower, insert)
			awaitConsole(t, c, "pools", "writer 1 1 ")
			resume()
			expect(t, led(), "ok")
			leader.Close()
			expect(t, followed(), "ok")
		})
	})
}

// awaitFollower waits until both writers are on the backend.
func awaitFollower(t *testing.T, c *testkit.Cluster) {
	t.Helper()
	console := testkit.Connect(t, strings.Replace(c.DSN(0), "/app", "/holdfast", 1))
	testkit.Eventually(t, "two sessions share the backend", func() error {
		var clients int
		err := console.QueryRow(testkit.Context(t), "show servers").Scan(nil, nil, nil, nil, nil, nil, &clients, nil)
		if err == nil && clients != 2 {
			return fmt.Errorf("it has %d", clients)
		}
		return err
	})
}
