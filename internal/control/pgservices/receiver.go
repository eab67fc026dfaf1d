package pgservices

import (
	"context"
	"math/rand/v2"

	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/control"
)

// A receiver starts by acknowledging what has been replayed, which may be more than it has flushed.
const receiverQuery = `select pid, received_tli, split_part(name, '@', 1), split_part(name, '@', 2)::bigint,
  (greatest(flushed_lsn, pg_last_wal_replay_lsn()) - '0/0')::bigint
from pg_stat_get_wal_receiver(), split_part(split_part(conninfo, ' application_name=', 2), ' ', 1) name`

// serverRun is the key of a connection's own number. No connection outlives its server.
const serverRun = "server run"

var _ control.Witness = (*Services)(nil)

// Receiver implements control.Witness.
func (s *Services) Receiver(ctx context.Context) (r control.Receiver, err error) {
	err = s.positions.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		data := conn.Conn().PgConn().CustomData()
		if r.Server, _ = data[serverRun].(uint64); r.Server == 0 {
			r.Server = rand.Uint64() | 1
			data[serverRun] = r.Server
		}
		return conn.QueryRow(ctx, receiverQuery).Scan(&r.PID, &r.Timeline, &r.Name, &r.Epoch, &r.Acknowledged)
	})
	return r, err
}
