package protocol

import (
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The proxy cuts a Query at a read by computed names. Another session's read between the pieces would leave its path to the rest.
func TestAQueryInPiecesKeepsItsSettingsAmongStackedReads(t *testing.T) {
	const (
		sessions, rounds = 40, 30
		plain            = "select name from tenant"
		computed         = "select current_setting('feature.' || name, true) from tenant"
	)
	t.Parallel()
	_, _, dsn := startSmall(t, testkit.Versions[0], 12)
	tenants := []string{"north", "south", "east"}
	for _, name := range tenants {
		pgtest.Exec(t, dsn, fmt.Sprintf("create schema %s; create table %[1]s.tenant as select '%[1]s'::text as name", name))
	}
	clients := make([]*pgtest.Client, sessions)
	for i := range clients {
		clients[i] = pgtest.Connect(t, dsn)
		clients[i].Exec(t, fmt.Sprintf("set search_path = %s; set feature.%[1]s = %[1]s", tenants[i%len(tenants)]))
	}
	var group errgroup.Group
	for i, client := range clients {
		group.Go(func() error {
			name := tenants[i%len(tenants)]
			for round := range rounds {
				text, rows := plain, 1
				if (i+round)%4 == 0 {
					text, rows = plain+"; "+computed+"; "+plain, 3
				}
				replies, err := client.Must("Query " + text)
				if err != nil {
					return err
				}
				if got := replies.Of("DataRow"); !slices.Equal(got, slices.Repeat([]string{name}, rows)) {
					return fmt.Errorf("a session of %s got %q", name, got)
				}
			}
			return nil
		})
	}
	testkit.Must(t, group.Wait())
}

// A batch gets the settings that its function may read only when that statement's turn comes. The reads behind it have been sent by then.
func TestWhatABatchOfReadsIsLentEndsWithIt(t *testing.T) {
	const (
		sessions, rounds = 40, 30
		others           = "nullif(current_setting('secret.s0', true), ''), nullif(current_setting('secret.s1', true), ''), nullif(current_setting('secret.s2', true), '')"
	)
	t.Parallel()
	_, _, dsn := startSmall(t, testkit.Versions[0], 6)
	pgtest.Exec(t, dsn, fmt.Sprintf(`create table names as select 's' || n as name from generate_series(0, %d) n;
		create function one() returns int language plpgsql stable as 'begin return 1; end'`, sessions))
	clients := make([]*pgtest.Client, sessions)
	for i := range clients {
		clients[i] = pgtest.Connect(t, dsn)
		clients[i].Exec(t, fmt.Sprintf("set secret.s%d = s%[1]d", i))
	}
	var group errgroup.Group
	for i, client := range clients {
		group.Go(func() error {
			for round := range rounds {
				step, want := "Run select string_agg(current_setting('secret.' || name, true), '') from names | Sync", []string{fmt.Sprint("s", i)}
				if (i+round)%2 == 0 {
					step, want = "Run select min(name) from names | Run select one() | Sync", []string{"s0", "1"}
				} else if i >= 4 && round%4 < 2 {
					step, want = "Run select concat('-', "+others+") | Sync", []string{"-"}
				}
				replies, err := client.Must(step)
				if err != nil {
					return err
				}
				if got := replies.Of("DataRow"); !slices.Equal(got, want) {
					return fmt.Errorf("session %d got %q", i, got)
				}
			}
			return nil
		})
	}
	testkit.Must(t, group.Wait())
}
