package commit

import (
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// stall leaves a commit on the standbys, and its backend frozen before the primary shows it.
func (s *scene) stall(t *testing.T, writer *pgtest.Client, step string) (finish func()) {
	resume := s.strand(t)
	ended := begin(writer, step)
	pid, err := strconv.Atoi(s.awaitBackend(t, "SyncRep"))
	testkit.Must(t, err)
	testkit.Must(t, syscall.Kill(pid, syscall.SIGSTOP))
	resume()
	return func() {
		testkit.Must(t, syscall.Kill(pid, syscall.SIGCONT))
		ended()
	}
}

// readOnReplica returns a client that has seen the row, which only a replica shows.
func (s *scene) readOnReplica(t *testing.T, tag string) *pgtest.Client {
	reader := pgtest.Connect(t, s.DSN(1))
	testkit.Eventually(t, "a replica shows the row", func() error {
		if len(reader.Exec(t, tagged(tag))) == 0 {
			return fmt.Errorf("the read finds none")
		}
		return nil
	})
	return reader
}

func TestThePrimaryShowsASessionWhatAReplicaHasShownIt(t *testing.T) {
	eachScene(t, func(t *testing.T, s *scene, _ int) {
		for _, c := range []struct{ tag, dsn, step string }{
			{"marked", s.DSN(0), "Query insert into ledger values ('marked')"},
			{"procedure", s.DSN(0), "Query call store('procedure', 'on')"},
			{"cursor", s.DSN(0), "Query insert into ledger values ('cursor'); declare c cursor with hold for select 1"},
			{"direct", s.PrimaryNode(t).DSN, "Query insert into ledger values ('direct')"},
		} {
			t.Run(c.tag, func(t *testing.T) {
				finish := s.stall(t, pgtest.Connect(t, c.dsn), c.step)
				next := []string{"Query update ledger set tag = tag where tag = '" + c.tag + "' returning tag", "Query begin; " + tagged(c.tag)}
				answers := make(chan pgtest.Replies, len(next))
				for _, step := range next {
					reader := s.readOnReplica(t, c.tag)
					go func() {
						replies, _ := reader.Do(step) // without replies the row is missing
						answers <- replies
					}()
				}
				pgtest.Exec(t, s.DSN(1), "insert into ledger values ('unconcerned')") // it has seen nothing
				time.Sleep(100 * time.Millisecond)
				finish()
				for range next {
					if replies := <-answers; !slices.Contains(replies.Brief(), "DataRow "+c.tag) {
						t.Errorf("after it had seen the row, a client was told\n%s", replies)
					}
				}
			})
		}

		// Nobody waits for an open transaction, or for a commit that has long work to do first.
		pgtest.Connect(t, s.DSN(0)).Exec(t, "begin", "insert into ledger values ('open')")
		s.primary.Exec(t, `create table checked (n int);
			create function linger() returns int language plpgsql as $$ begin while not exists (select from last) loop end loop; return 1; end $$;
			create function linger_check() returns trigger language plpgsql as $$ begin perform linger(); return null; end $$`)
		pgtest.Exec(t, s.DSN(0), "create constraint trigger linger after insert on checked deferrable initially deferred for each row execute function linger_check()")
		for _, step := range []string{"insert into checked values (1)", "declare c cursor with hold for select linger()"} {
			ended := begin(pgtest.Connect(t, s.DSN(0)), "Query "+step)
			s.await(t, "select pid from pg_locks where relation = 'last'::regclass")
			client := pgtest.Connect(t, s.DSN(1))
			client.Exec(t, "insert into ledger values ('meanwhile')", tagged("meanwhile"), "insert into last values ('done')")
			if ending := ended(); ending != "ok" {
				t.Errorf("%s: %s", step, ending)
			}
			client.Exec(t, "delete from last")
		}
	})
}

// One standby is far behind the other, and a session need see only its own commits.
func TestReadsDoNotGoBackUnderSessionConsistency(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Proxies: 1, Configure: func(_ string, f *config.File) {
		f.Proxy.Consistency = "session"
	}})
	c.Healthy(t)
	pgtest.Exec(t, c.DSN(0), "create table counter as select 0 as n")
	writer, readers := pgtest.Connect(t, c.DSN(0)), []*pgtest.Client{pgtest.Connect(t, c.DSN(0)), pgtest.Connect(t, c.DSN(0))}
	for _, standby := range c.Standbys(t) {
		testkit.Eventually(t, "each standby has served a read", func() error {
			if readers[0].Exec(t, "select n from counter"); len(pgtest.Exec(t, standby.DSN, "select pid from pg_stat_activity where datname = 'app'")) < 2 {
				return fmt.Errorf("%s has not", standby.Name)
			}
			return nil
		})
	}
	pgtest.Exec(t, c.Standbys(t)[0].DSN, "select pg_wal_replay_pause()")
	seen := make([]int, len(readers))
	for round := range 100 {
		writer.Exec(t, "update counter set n = n + 1")
		for i, texts := range [][]string{{"select n from counter"}, {"begin; select n from counter; commit", "select n from counter"}} {
			for _, row := range readers[i].Exec(t, texts...) {
				n, err := strconv.Atoi(row)
				if testkit.Must(t, err); n < seen[i] {
					t.Fatalf("in round %d, reader %d saw %d after %d", round, i, n, seen[i])
				}
				seen[i] = n
			}
		}
	}
}
