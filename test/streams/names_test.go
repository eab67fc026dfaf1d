package streams

import (
	"strings"
	"testing"

	"holdfast/test/pgtest"
)

func TestAProxyRenamesAConsumerThatHasAStandbysName(t *testing.T) {
	t.Parallel()
	r := start(t, 15, 2)
	primary := r.PrimaryNode(t).DSN
	pgtest.Exec(t, r.DSN(0), "select pg_create_logical_replication_slot('feed', 'test_decoding')")
	name := strings.ToUpper(pgtest.Exec(t, primary, "select application_name from pg_stat_replication where sync_priority > 0")[0])
	received, _ := r.receive("feed", r.DSN(0)+"&application_name="+name)
	r.awaitConsumers(map[string]consumer{name: received})
	r.awaitAnswer(primary, "select sync_priority from pg_stat_replication where application_name = 'consumer "+name+"'", "0")
}
