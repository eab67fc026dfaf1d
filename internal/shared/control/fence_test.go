package control_test

import (
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestABackendIsFencedThoughItsRoleCannotSeeIt(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p := startStandIn(t, h.cfg, "p")
		h.backend(t).run(t, `create role team; create role member login password '`+pgtest.Password+`' in role team; alter role member set role = team;
			revoke select on pg_stat_activity from public; revoke execute on function pg_stat_get_activity from public`)
		b := openBackend(t, pgtest.As(t, h.pg.DSN, "member"), node, epoch)
		b.run(t, "begin")
		resolveAll(t, p, []control.Doubt{{Backend: b.id}})
		if _, err := b.Exec(testkit.Context(t), "commit"); err == nil {
			t.Error("it could still commit after its verdict")
		}
	})
}
