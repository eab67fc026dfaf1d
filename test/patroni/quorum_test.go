package patroni

import (
	"errors"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/testkit"
)

func (r *rig) await(conn *pgx.Conn, sql, want string) {
	r.Helper()
	testkit.Eventually(r, sql+" to give "+want, func() error {
		if got := answer(testkit.Context(r), conn, sql); got != want {
			return errors.New(got)
		}
		return nil
	})
}
