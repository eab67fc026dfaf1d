package protocol

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Reads are run again when they were too early or behind a slow one, and that
// can come between a backend's Parse of their statement and its description.
func TestRowsNeverHaveOtherColumnsThanWereDescribed(t *testing.T) {
	const readers, rounds = 12, 40
	t.Parallel()
	_, _, dsn := startSmall(t, 18, 30)
	admin := pgtest.Connect(t, dsn)
	var clients []*pgtest.Client
	for range readers {
		clients = append(clients, pgtest.Connect(t, dsn))
	}
	keepWriting(t, dsn)
	for round := range rounds {
		admin.Exec(t, inSlot("create table t@ as select 1 as a", round))
		for _, client := range clients {
			_, err := client.Must(inSlot("Parse s@ select * from t@ | Describe S s@ | Sync", round))
			testkit.Must(t, err)
		}
		admin.Exec(t, inSlot("alter table t@ add b int default 2", round))
		var reading errgroup.Group
		for _, client := range clients {
			reading.Go(func() error {
				for range 3 {
					replies, err := client.Do(inSlot("Call s@ | Sync", round))
					if err != nil {
						return err
					}
					if replies.Failure() != "ERROR 0A000" {
						return fmt.Errorf("round %d: want 0A000, got\n%s", round, replies)
					}
				}
				return nil
			})
		}
		testkit.Must(t, reading.Wait())
	}
}
