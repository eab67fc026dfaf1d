package patroni

import (
	"fmt"
	"net/http"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestADirectCommitAheadOfAReplay(t *testing.T) {
	r := start(t)
	primary, epoch := r.primary(), r.healthy().Epoch
	standby, err := r.synchronous()
	testkit.Must(t, err)
	pgtest.Overtakings[0].Play(t, r.dsns[0], []string{standby.URL.String()}, func() string {
		testkit.Must(t, r.rest(primary, http.MethodPost, "/switchover", fmt.Sprintf(`{"leader": %q, "candidate": %q}`, primary.Name, standby.Name)))
		r.awaitEpochAfter(epoch)
		return standby.URL.String()
	})
}
