package protocol

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/tools/testkit"
)

// Sessions with the same settings share a Sync on a replica, where one's error has the server skip the others.
func TestStackedReadsEachGetTheirOwnRowsOrError(t *testing.T) {
	const sessions, rounds = 60, 60
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		dsn := startRig(t, version).proxies[0]
		group, ctx := errgroup.WithContext(testkit.Context(t))
		for i := range sessions {
			group.Go(func() error {
				conn, err := pgconn.Connect(ctx, dsn)
				if err != nil {
					return err
				}
				defer conn.Close(ctx)
				zone := []string{"UTC", "UTC", "Asia/Tokyo"}[i%3]
				if err := conn.Exec(ctx, "set timezone = '"+zone+"'").Close(); err != nil {
					return err
				}
				for round := range rounds {
					if told := conn.ParameterStatus("TimeZone"); told != zone { // a server reports a change only at a Sync
						return fmt.Errorf("a session in %s was told %s", zone, told)
					}
					own, divisor := fmt.Append(nil, i*rounds+round), min(1, (i*rounds+round)%101)
					result := conn.ExecParams(ctx, "select $1::int / $2::int", [][]byte{own, fmt.Append(nil, divisor)}, nil, nil, nil).Read()
					e, failed := errors.AsType[*pgconn.PgError](result.Err)
					if divisor == 0 && (!failed || e.Code != "22012") || divisor == 1 && (result.Err != nil || string(result.Rows[0][0]) != string(own)) {
						return fmt.Errorf("%s / %d gave %q and error %v", own, divisor, result.Rows, result.Err) //nolint:errorlint // it may be nil
					}
				}
				return nil
			})
		}
		testkit.Must(t, group.Wait())
	})
}
