package observe

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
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

func TestAStandbyThatPatroniCallsOtherwiseServesNoReads(t *testing.T) {
	server := testkit.StartPostgres(t, 15, "primary_conninfo=user=replicator application_name=DB2 sslmode=prefer")
	config, err := pgx.ParseConfig(server.DSN)
	testkit.Must(t, err)
	s := &lookout{config: config}
	s.latest.Store(&sighting{})
	defer s.close()
	seen := *s.look()
	seen.Primary = false

	a := &Agent{reports: map[string]report{"db2": {sighting: seen}, "db3": {sighting: seen}}}
	p := control.Positions{Standbys: []control.Standby{{Name: "db2"}, {Name: "db3"}}}
	if a.markUnreadable(p); p.Standbys[0].Unreadable || !p.Standbys[1].Unreadable {
		t.Errorf("the standbys are %+v, of a server that is %+v", p.Standbys, seen)
	}
}
