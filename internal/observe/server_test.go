package observe

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/testkit"
)

func TestTheServerIsWatchedWhateverItsLoginTriggerDoes(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		dsn := testkit.StartPostgres(t, version).DSN
		if version >= 17 {
			_, err := testkit.Connect(t, dsn).Exec(testkit.Context(t), `create function refuse() returns event_trigger language plpgsql as 'begin raise division_by_zero; end';
create event trigger gate on login execute function refuse()`)
			testkit.Must(t, err)
		}
		config, err := pgx.ParseConfig(dsn)
		testkit.Must(t, err)
		s := &lookout{config: config}
		s.latest.Store(&sighting{})
		s.look() // which may guess wrong
		for range 2 {
			if seen := s.look(); !seen.Up {
				t.Fatal(seen.Detail)
			}
			s.close()
		}
	})
}
