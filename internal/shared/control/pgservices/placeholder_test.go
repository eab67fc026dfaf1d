package pgservices_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
)

func TestALockTakenOnAPrimaryIsNotPassedOn(t *testing.T) {
	t.Parallel()
	ctx, dsn := testkit.Context(t), testkit.StartPostgres(t, 18).DSN
	config, err := pgx.ParseConfig(dsn)
	testkit.Must(t, err)
	services := pgservices.New(config)
	defer services.Close()
	places, locks := services.Placeholder(), []probe.AdvisoryLock{{Key: 1, Shared: true}}
	defer places.Release()
	if places.Take(ctx, config.Database, locks) == nil {
		t.Error("it was taken without a complaint")
	}
	holder := testkit.Connect(t, dsn)
	_, err = holder.Exec(ctx, probe.Retake(locks))
	testkit.Must(t, err)
	if passed, err := places.Pass(ctx, control.Backend{Database: config.Database, PID: holder.PgConn().PID()}, locks); passed || err != nil {
		t.Errorf("Pass gave %v, %v", passed, err)
	}
}
