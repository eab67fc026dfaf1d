package pgservices

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/control"
)

// positionsQuery avoids pg_stat_replication, which copies the status of every
// backend to find the standbys' names. A sender that is not yet streaming does
// not acknowledge commits. The age counts up to the next xid, which must be read after the positions.
const positionsQuery = `select pg_current_wal_flush_lsn(), pid, flush_lsn, replay_lsn, sync_priority > 0, current_setting('synchronous_standby_names'),
  pg_current_wal_insert_lsn(), pg_conf_load_time(), pg_snapshot_xmin(pg_current_snapshot()), age(pg_snapshot_xmin(pg_current_snapshot())::xid)
from (select) one left join pg_stat_get_wal_senders()
  on state = 'streaming' and flush_lsn is not null and replay_lsn is not null`

// A standby's application_name is its node's name. Under Holdfast's own agents an @ and the epoch follow, and it logs in as their role.
// Under Patroni it uses the slot of its name, if there is one. Any other sender is no standby, whatever it calls itself. A logical one has a database.
// The answer is empty if it may yet change.
const senderNameQuery = `select coalesce(min(case
  when datid is not null then '` + noStandby + `'
  when strpos(application_name, '@') > 0 then case when pg_get_userbyid(usesysid) = session_user then split_part(application_name, '@', 1) else '` + noStandby + `' end
  when strpos(current_setting('synchronous_standby_names'), '@') > 0 then '` + noStandby + `'
  when not exists (select from pg_get_replication_slots() where slot_type = 'physical'
    and slot_name = translate(lower(application_name), '-', '_') and active_pid is distinct from $1) then application_name
  end), '') from pg_stat_get_activity($1)`

// noStandby is no node's name.
const noStandby = "@"

// senderNames is the key of a connection's map from the senders' process ids to
// their standbys' names.
const senderNames = "sender names"

var allBinary = []int16{pgx.BinaryFormatCode}

// Positions implements server.Database.
func (s *Services) Positions(ctx context.Context) (p control.Positions, err error) {
	err = s.positions.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		p, err = readPositions(ctx, conn.Conn())
		return err
	})
	return p, err
}

func readPositions(ctx context.Context, conn *pgx.Conn) (p control.Positions, err error) {
	if _, err := conn.Prepare(ctx, "positions", positionsQuery); err != nil { // once a connection
		return p, err
	}
	var pids []uint32
	var senders []control.Standby
	rows := conn.PgConn().ExecPrepared(ctx, "positions", nil, nil, allBinary)
	for rows.NextRow() {
		v := rows.Values()
		if p.Flushed == 0 {
			p.Flushed, p.Rule, p.Inserted = binaryLSN(v[0]), string(v[5]), binaryLSN(v[6])
			p.Reloaded = int64(binary.BigEndian.Uint64(v[7]))
			p.OldestXID = binary.BigEndian.Uint64(v[8])
			p.NextXID = p.OldestXID + uint64(binary.BigEndian.Uint32(v[9]))
		}
		if v[1] != nil {
			pids = append(pids, binary.BigEndian.Uint32(v[1]))
			senders = append(senders, control.Standby{Flushed: binaryLSN(v[2]), Replayed: binaryLSN(v[3]), Counts: v[4][0] != 0})
		}
	}
	if _, err := rows.Close(); err != nil {
		return p, err
	}

	known, _ := conn.PgConn().CustomData()[senderNames].(map[uint32]string)
	names := make(map[uint32]string, len(pids))
	for i, sender := range senders {
		if sender.Name = known[pids[i]]; sender.Name == "" {
			if err := conn.QueryRow(ctx, senderNameQuery, pids[i]).Scan(&sender.Name); err != nil {
				return p, err
			}
		}
		names[pids[i]] = sender.Name
		// A standby that has reconnected may still have its old sender. It counts
		// once. What it has flushed stays flushed, but a restart takes replay back.
		if j := slices.IndexFunc(p.Standbys, func(s control.Standby) bool { return s.Name == sender.Name }); j >= 0 {
			twin := &p.Standbys[j]
			if twin.Replayed = min(twin.Replayed, sender.Replayed); p.Rule == "" || strings.Contains(p.Rule, "@") {
				twin.Flushed = max(twin.Flushed, sender.Flushed)
			} else { // under Patroni either may be a namesake
				twin.Flushed = min(twin.Flushed, sender.Flushed)
			}
		} else if sender.Name != "" && sender.Name != noStandby {
			p.Standbys = append(p.Standbys, sender)
		}
	}
	conn.PgConn().CustomData()[senderNames] = names
	return p, nil
}

func binaryLSN(v []byte) control.LSN { return control.LSN(binary.BigEndian.Uint64(v)) }
