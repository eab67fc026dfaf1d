package protocol

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/tools/testkit"
)

// Reads that are queued share a backend, each with its own settings, and some of them fail.
func TestStackedReadsSeeOnlyTheirOwnSettings(t *testing.T) {
	const sessions, rounds = 60, 40
	const read = `select concat_ws(' ', current_user, current_setting('work_mem'), current_setting('application_name'),
		nullif(current_setting('app.tenant', true), '')), 1 / $1::int`
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		dsn := startRig(t, version).proxies[0]
		group, ctx := errgroup.WithContext(testkit.Context(t))
		for i := range sessions {
			sets, want := "set application_name = 'none'", "alice 4MB none"
			if name := fmt.Sprint("s", i); i%4 > 0 {
				role := []string{"alice", "clerk"}[i%2]
				sets = fmt.Sprintf("set work_mem = '%dMB'; set application_name = %s; set app.tenant = %[2]s; set role %s", 5+i, name, role)
				want = fmt.Sprintf("%s %dMB %s %[3]s", role, 5+i, name)
			}
			group.Go(func() error {
				conn, err := pgconn.Connect(ctx, dsn)
				if err != nil {
					return err
				}
				defer conn.Close(ctx)
				if err := conn.Exec(ctx, sets).Close(); err != nil {
					return err
				}
				name := conn.ParameterStatus("application_name")
				for round := range rounds {
					divisor := (i + round) % 7
					result := conn.ExecParams(ctx, read, [][]byte{fmt.Append(nil, divisor)}, nil, nil, nil).Read()
					if (result.Err != nil) != (divisor == 0) || divisor > 0 && string(result.Rows[0][0]) != want {
						return fmt.Errorf("dividing by %d gave %q and error %v, want %q", divisor, result.Rows, result.Err, want) //nolint:errorlint // it may be nil
					}
					if told := conn.ParameterStatus("application_name"); told != name {
						return fmt.Errorf("%s was told that its name is %q", name, told)
					}
				}
				return nil
			})
		}
		testkit.Must(t, group.Wait())
	})
}
