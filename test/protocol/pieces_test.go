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
