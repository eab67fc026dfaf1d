package observe

import (
	"fmt"

	"github.com/jackc/pgx/v5"
)

// skippedOIDs is eight times what one record reserves. The WAL writer lets far fewer go by, unless they leave no record of their own.
const skippedOIDs = 8 * 8192

// skipOIDs uses up the numbers that an earlier primary may have given to files with no record yet. Patroni does not rewind
// a server whose log has not diverged, so it keeps such files, and they would spoil a new table of the same number there.
func (r *reign) skipOIDs() error {
	conn, err := pgx.ConnectConfig(r.ctx, r.Agent.server.admin())
	if err != nil {
		return err
	}
	defer conn.Close(r.ctx)
	_, err = conn.Exec(r.ctx, fmt.Sprintf(`select count(pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')) from generate_series(1, %d)`, skippedOIDs))
	return err
}
