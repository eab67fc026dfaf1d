package pgservices

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/shared/control"
)

// positionsQuery avoids pg_stat_replication, which copies the status of every
// backend to find the standbys' names. A sender that is not yet streaming does
// not acknowledge commits. The age counts up to the next xid, which must be read after the positions.
const positionsQuery = `select pg_current_wal_flush_lsn(), pid, flush_lsn, replay_lsn, sync_priority > 0, current_setting('synchronous_standby_names'),
  pg_current_wal_insert_lsn(), pg_conf_load_time(), pg_snapshot_xmin(pg_current_snapshot()), age(pg_snapshot_xmin(pg_current_snapshot())::xid)
from (select) one left join pg_stat_get_wal_senders()
  on state = 'streaming' and flush_lsn is not null and replay_lsn is not null`

// A standby's application_name is its node's name, an @ and the epoch, and it logs in as the agents' role.
// Any other sender is no standby, whatever it calls itself. A logical one has a database. The answer is empty if it may yet change.
const senderNameQuery = `select coalesce(min(case
  when datid is not null then '` + noStandby + `'
  when strpos(application_name, '@') > 0 then case when pg_get_userbyid(usesysid) = session_user then split_part(application_name, '@', 1) else '` + noStandby + `' end
  when strpos(current_setting('synchronous_standby_names'), '@') > 0 then '` + noStandby + `'
  else application_name
  end), '') from pg_stat_get_activity($1)`

const claimedNameQuery = `select coalesce(min(case when datid is null then application_name else '` + noStandby + `' end), '') from pg_stat_get_activity($1)`

// loneSenderQuery reads the position after the senders, so one that had ended by then has sent no more than that.
const loneSenderQuery = `select case count(*) when 1 then min(w.pid) else 0 end, (pg_current_wal_flush_lsn() - '0/0')::int8
from pg_stat_get_wal_senders() w, pg_stat_get_activity(w.pid) a where a.datid is null and lower(application_name) = lower($1)`

// noStandby is no application_name, since it cannot be printed.
const noStandby = "\t"

// senderNames is the key of a connection's map from the senders' process ids to
// their standbys' names.
const senderNames = "sender names"

var allBinary = []int16{pgx.BinaryFormatCode}

// Positions implements server.Database.
func (s *Services) Positions(ctx context.Context) (control.Positions, error) {
	return s.positionsBy(ctx, senderNameQuery)
}

// ClaimedPositions takes the place of Positions where others set the standbys up. It gives each physical sender the name that it claims.
func (s *Services) ClaimedPositions(ctx context.Context) (control.Positions, error) {
	return s.positionsBy(ctx, claimedNameQuery)
}

// LoneSender returns the process id of the only physical sender that claims the name, or else zero, and the end of the log.
func (s *Services) LoneSender(ctx context.Context, name string) (pid uint32, flushed control.LSN, err error) {
	err = s.positions.QueryRow(ctx, loneSenderQuery, name).Scan(&pid, (*uint64)(&flushed))
	return pid, flushed, err
}

func (s *Services) positionsBy(ctx context.Context, nameQuery string) (p control.Positions, err error) {
	err = s.positions.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		p, err = readPositions(ctx, conn.Conn(), nameQuery)
		return err
	})
	return p, err
}

func readPositions(ctx context.Context, conn *pgx.Conn, nameQuery string) (p control.Positions, err error) {
	if _, err := conn.Prepare(ctx, "positions", positionsQuery); err != nil { // once a connection
		return p, err
	}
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
			senders = append(senders, control.Standby{Sender: binary.BigEndian.Uint32(v[1]), Flushed: binaryLSN(v[2]), Replayed: binaryLSN(v[3]), Counts: v[4][0] != 0})
		}
	}
	if _, err := rows.Close(); err != nil {
		return p, err
	}

	known, _ := conn.PgConn().CustomData()[senderNames].(map[uint32]string)
	names := make(map[uint32]string, len(senders))
	for _, sender := range senders {
		if sender.Name = known[sender.Sender]; sender.Name == "" {
			if err := conn.QueryRow(ctx, nameQuery, sender.Sender).Scan(&sender.Name); err != nil {
				return p, err
			}
		}
		names[sender.Sender] = sender.Name
		// A standby that has reconnected may still have its old sender. It counts
		// once. What it has flushed stays flushed, but a restart takes replay back.
		if j := slices.IndexFunc(p.Standbys, func(s control.Standby) bool { return s.Name == sender.Name }); j >= 0 {
			twin := &p.Standbys[j]
			twin.Flushed, twin.Replayed, twin.Sender = max(twin.Flushed, sender.Flushed), min(twin.Replayed, sender.Replayed), 0
		} else if sender.Name != "" && sender.Name != noStandby {
			p.Standbys = append(p.Standbys, sender)
		}
	}
	conn.PgConn().CustomData()[senderNames] = names
	return p, nil
}

func binaryLSN(v []byte) control.LSN { return control.LSN(binary.BigEndian.Uint64(v)) }
