package pgservices_test

import (
	"slices"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

func TestALookupThatMeetsARenameFindsTheRole(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		ctx, dsn := testkit.Context(t), testkit.StartPostgres(t, version).DSN
		agent, admin := testkit.Connect(t, dsn), testkit.Connect(t, dsn)
		testkit.Must(t, admin.PgConn().Exec(ctx, "create role staff; create role web login in role staff").Close())
		lookUp := func(oid uint32) control.Role {
			roles, err := pgservices.ReadRoles(ctx, agent, control.Login{User: "web", Database: "postgres", RoleOID: oid})
			testkit.Must(t, err)
			return roles[0]
		}
		oid := lookUp(0).Outset.RoleOID

		// The block keeps a snapshot from before the renames, as a lookup has that is under way.
		testkit.Must(t, agent.PgConn().Exec(ctx, "begin isolation level repeatable read; select").Close())
		testkit.Must(t, admin.PgConn().Exec(ctx, "alter role web rename to former; alter role staff rename to crew").Close())
		during := lookUp(oid)
		if slices.Sort(during.MemberOf); oid == 0 || during.Outset.RoleOID != oid || !slices.Equal(during.MemberOf, []string{"staff", "web"}) {
			t.Errorf("during the rename, role %d is found as %d, a member of %q", oid, during.Outset.RoleOID, during.MemberOf)
		}
		testkit.Must(t, agent.PgConn().Exec(ctx, "commit").Close())
		if after := lookUp(oid).Outset; after.RoleOID != oid || after.Renamed != "former" {
			t.Errorf("after the rename, role %d is found as %d, named %q", oid, after.RoleOID, after.Renamed)
		}
	})
}

func TestALookupGivesTheServersNumberOfIterations(t *testing.T) {
	conn := testkit.Connect(t, testkit.StartPostgres(t, 18, "scram_iterations=10000").DSN)
	roles, err := pgservices.ReadRoles(testkit.Context(t), conn, control.Login{User: "nobody", Database: "postgres"})
	if testkit.Must(t, err); roles[0].Iterations != 10000 {
		t.Errorf("it gives %d", roles[0].Iterations)
	}
}
