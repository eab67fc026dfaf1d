// Package logicalslot drops the logical replication slots that a failover has made unsafe.
//
// A logical sender does not wait for the standbys, so its consumer may have been sent commits that a failover loses.
// It then resumes at a position of the old timeline, and the new primary passes over its own commits below that.
// So a new primary keeps a slot only if it has written the log that the slot's consumer has read, or if the consumer was held back.
package logicalslot

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/wait"
)

// Possible is true of a server that can have logical slots before its next start. From PostgreSQL 19 on, the first one raises effective_wal_level.
const Possible = `(current_setting('wal_level') = 'logical' or current_setting('effective_wal_level', true) is not null)`

// A temporary slot goes with its connection, so nobody resumes on it.
const dropQuery = `select slot_name::text, not active,
  case when active then pg_terminate_backend(active_pid)::text else pg_drop_replication_slot(slot_name)::text end
from pg_replication_slots where slot_type = 'logical' and not temporary and slot_name::text = any ($1::text[])`

// Drop ends the consumers of the logical slots that have those names, and returns once the slots are gone.
func Drop(ctx context.Context, conn *pgx.Conn, log *slog.Logger, names []string) error {
	const objectInUse, undefinedObject = "55006", "42704" // a consumer has been quicker
	for {
		var slot string
		var dropped, left bool
		rows, _ := conn.Query(ctx, dropQuery, names) // the rows carry the error
		_, err := pgx.ForEachRow(rows, []any{&slot, &dropped, nil}, func() error {
			if left = left || !dropped; dropped {
				log.Warn("dropped a logical slot whose consumer may have read commits that the failover has lost; it must start from a new copy", "slot", slot)
			}
			return nil
		})
		refusal, refused := errors.AsType[*pgconn.PgError](err)
		if raced := refused && (refusal.Code == objectInUse || refusal.Code == undefinedObject); !raced && (err != nil || !left) {
			return err
		}
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
}
