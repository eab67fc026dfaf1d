package pgservices_test

import (
	"errors"
	"testing"

	"holdfast/internal/control/pgservices"
	"holdfast/internal/testkit"
)

func TestTheAgentsSchemaCheckSeesWhatAPollHasSeenFirst(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		ctx, conn := testkit.Context(t), testkit.Connect(t, testkit.StartPostgres(t, version).DSN)
		services, database := pgservices.New(conn.Config()), conn.Config().Database
		t.Cleanup(services.Close)
		for _, ddl := range []string{"create table t ()", "create function f(int) returns int return 1", "create operator ## (rightarg = int, function = f)"} {
			testkit.Eventually(t, "the check to find nothing", func() error {
				if changed, err := services.CheckSchema(ctx, database); changed || err != nil {
					return errors.Join(errors.New("it finds a change"), err)
				}
				return nil
			})
			_, err := conn.Exec(ctx, ddl)
			testkit.Must(t, err)
			_, err = services.CatalogInvalidated(ctx, database)
			testkit.Must(t, err)
			if changed, err := services.CheckSchema(ctx, database); !changed || err != nil {
				t.Errorf("after %s it says %v, %v", ddl, changed, err)
			}
		}
	})
}
