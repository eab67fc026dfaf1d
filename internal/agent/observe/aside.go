package observe

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/cluster"
)

// The slot of keepLog ends with its agent or its server, and the next cannot begin before the last restartpoint. So a standby
// copies the backlog to a folder of pg_wal before wal_keep_size runs out for it, and the slot holds only what has no copy.
// A primary copies all that it has inherited.

const (
	asideDir = "pg_wal/holdfast_backlog"

	// What lies before the slot is copied however young it is.
	asideQuery = `select segment,
  array(select name from pg_ls_dir('pg_wal') name where name ~ '^[0-9A-F]{24}$' order by name collate "C"),
  array(select name from pg_ls_dir('` + asideDir + `', true, false) name where name ~ '^[0-9A-F]{24}$'),
  case when replayed is not null and most >= 0 then greatest(replayed - most, 0) else 0 end,
  case when replayed is not null then greatest(replayed - kept / 2, (select max(restart_lsn) - '0/0' from pg_replication_slots where starts_with(slot_name, '` + ownSlot + `')), 0) else 0 end::int8
from (select pg_size_bytes(current_setting('wal_segment_size')), pg_size_bytes(current_setting('wal_keep_size')),
  pg_size_bytes(current_setting('max_slot_wal_keep_size')), case when pg_is_in_recovery() then (pg_last_wal_replay_lsn() - '0/0')::int8 end) s (segment, kept, most, replayed)`

	// A segment that has lost its name meanwhile may have been written to again. Two agents may be at work: see standIn.
	copyAside = `mkdir -p %[1]s && cd %[1]s && rm -f part* && cp ../%[2]s part$$ && sync part$$ && test -e ../%[2]s && mv part$$ %[2]s && sync . ..`
	// Without a mark, the server does not recycle it while it is being archived.
	bringBack = `cd %[1]s && rm -f ../archive_status/%[2]s.done && { test -e ../%[2]s || { cp %[2]s back && sync back && mv back ../%[2]s; }; }`
	letGo     = `cd pg_wal/archive_status && { test -e %[1]s.ready || touch %[1]s.done; }`
)

// setAside makes the folder hold the old part of the log that is to be kept, and returns from where the slot is needed.
// The commands have a connection of their own, since any error would cost a session its slot.
func setAside(ctx context.Context, conn *pgx.Conn, u unarchived, seen *sighting) (needed cluster.LSN, err error) {
	var size, oldest, end uint64
	var segments, copies []string
	if err := conn.QueryRow(ctx, asideQuery).Scan(&size, &segments, &copies, &oldest, &end); err != nil {
		return u.Keep, err
	}
	wanted := func(start cluster.LSN) bool { return start >= cluster.LSN(oldest) && u.keeps(start) }
	needed = max(u.Keep, cluster.LSN(end-end%size))
	commands := &shellSession{config: conn.Config()}
	defer commands.close()
	began, copied := time.Now(), map[string]bool{}
	goesOn := func() bool { return err == nil && time.Since(began) < keepInterval }

	for _, name := range copies {
		if _, start, _ := parseName(name, size); !wanted(start) && goesOn() {
			err = commands.run(ctx, "rm -f "+asideDir+"/"+name)
		}
		copied[name] = true
	}
	for _, name := range slices.DeleteFunc(segments, func(name string) bool { return copied[name] }) {
		timeline, start, _ := parseName(name, size)
		inherited := seen.Primary && timeline < uint64(seen.Timeline) // so the server takes it to be archived
		if wanted(start) && (start < needed || inherited) {
			if !goesOn() {
				needed = min(needed, start)
			} else if err = commands.run(ctx, fmt.Sprintf(copyAside, asideDir, name)); err != nil {
				needed = min(needed, start)
			}
		}
	}
	return needed, err
}

// dropAside is for a cluster that does not archive. The server must agree, since the watermark may be from before the primary kept count.
func (a *Agent) dropAside(ctx context.Context) error {
	commands := &shellSession{config: a.server.admin()}
	defer commands.close()
	if err := commands.open(ctx); err != nil {
		return err
	}
	const unwantedQuery = `select size is not null and current_setting('archive_mode') <> 'on' from pg_stat_file($1, true)`
	var unwanted bool
	if err := commands.conn.QueryRow(ctx, unwantedQuery, asideDir).Scan(&unwanted); !unwanted || err != nil {
		return err
	}
	return commands.run(ctx, "rm -rf "+asideDir)
}

func hasFile(ctx context.Context, conn *pgx.Conn, path string) (found bool, err error) {
	err = conn.QueryRow(ctx, `select size is not null from pg_stat_file($1, true)`, path).Scan(&found)
	return found, err
}

// shellSession logs in when it is first needed.
type shellSession struct {
	config *pgx.ConnConfig
	conn   *pgx.Conn
}

func (s *shellSession) open(ctx context.Context) (err error) {
	if s.conn == nil {
		s.conn, err = pgx.ConnectConfig(ctx, s.config)
	}
	return err
}

func (s *shellSession) run(ctx context.Context, command string) error {
	if err := s.open(ctx); err != nil {
		return err
	}
	return shell(ctx, s.conn, command)
}

func (s *shellSession) close() {
	if s.conn != nil {
		s.conn.PgConn().Conn().Close()
	}
}

// shell runs a command as the archiver would: in the data directory, as the server's user.
func shell(ctx context.Context, conn *pgx.Conn, command string) error {
	quoted, err := conn.PgConn().EscapeString(command)
	if err == nil {
		_, err = conn.Exec(ctx, "copy (select where false) to program '"+quoted+"'")
	}
	return err
}
