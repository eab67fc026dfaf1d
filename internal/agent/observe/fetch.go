package observe

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// A server that was copied after the archive fell behind lacks the backlog, so its agent reads that from the other servers.
// A standby does not wait for its promotion, since the only server that has the files may be lost by then.

const (
	longestFetchPause = 8 * keepInterval
	pieceSize         = 512 << 10

	absentQuery = `select array(select unnest($1::text[]) except select pg_ls_dir('pg_wal') except select pg_ls_dir('` + asideDir + `', true, false))`
	boundsQuery = `select pg_size_bytes(current_setting('wal_segment_size')), pg_size_bytes(current_setting('max_slot_wal_keep_size'))`
	logEnd      = `case when pg_is_in_recovery() then pg_last_wal_replay_lsn() else pg_current_wal_flush_lsn() end`

	// COPY takes no parameter, and the text of a statement that fails goes to the server's log. So a setting carries the bytes.
	holdPiece  = `select set_config('holdfast.piece', $1, false) is null`
	writePiece = `copy (select current_setting('holdfast.piece')) to program 'base64 -d >> ` + asideDir + `/fetched'`
	beginFile  = `mkdir -p ` + asideDir + ` && rm -f ` + asideDir + `/fetched`
	endFile    = `cd ` + asideDir + ` && test $(wc -c < fetched) -eq %d && sync fetched && mv fetched %s && sync . ..`
)

// fetchBacklog asks less often for files that nobody has.
func (a *Agent) fetchBacklog(ctx context.Context) {
	// A server that lacks nothing keeps what it receives, so it needs another look only when one of these changes.
	type occasion struct {
		life  context.Context
		epoch uint64
		lost  span
	}
	var last occasion
	var due time.Time // zero if it lacked nothing
	for logged, pause := "", keepInterval; ctx.Err() == nil; wait.Sleep(ctx, archiveInterval) {
		seen, w := a.server.latest.Load(), a.witness.hear(watermark{})
		if seen.History == "" || w.Unarchived.Keep == 0 || max(seen.flushed, seen.replayed) > w.Safe+outdatedBy {
			last = occasion{}
			continue
		}
		if now := (occasion{seen.life, w.Epoch, w.Unarchived.Lost}); now != last {
			last, pause = now, keepInterval
		} else if due.IsZero() || time.Now().Before(due) {
			continue
		}
		left, err := a.fetchOnce(ctx, seen, w.Unarchived)
		if due = (time.Time{}); left > 0 || err != nil {
			due, pause = time.Now().Add(pause), min(2*pause, longestFetchPause)
		}
		if err != nil && err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			a.log.Warn("cannot fetch the log that the archive lacks", "error", err)
		}
	}
}

// fetchOnce asks each of the others, and returns how many files are still missing.
func (a *Agent) fetchOnce(ctx context.Context, seen *sighting, u unarchived) (left int, err error) {
	local := pgnode.Session{Config: a.server.admin()}
	defer local.Close()
	var missing []archiver.File
	if err := local.Use(ctx, func(ctx context.Context, conn *pgx.Conn) (err error) {
		missing, err = lacking(ctx, conn, seen, u)
		return err
	}); err != nil {
		return 0, err
	}
	store := func(name string, content []byte) error {
		failure := local.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error { return writeFile(ctx, conn, name, content) })
		if failure != nil {
			err = failure
		} else {
			a.log.Info("fetched a file that the archive may lack", "file", name)
		}
		return failure
	}
	var silent error
	for _, n := range a.cfg.Nodes {
		if len(missing) == 0 || n.Name == a.self.Name {
			continue
		}
		// On another history, a file of the same name may end early or have other content.
		if history, failure := a.historyOf(ctx, n); failure != nil {
			silent = errors.Join(silent, failure)
		} else if history == seen.History {
			peer := archiver.Peer{Session: pgnode.Session{Config: a.adminOf(n)}, Position: logEnd, Dirs: []string{"pg_wal", asideDir}}
			missing = peer.Fetch(ctx, missing, store)
		}
	}
	if len(missing) == 0 {
		return 0, nil
	}
	return len(missing), errors.Join(err, silent)
}

func (a *Agent) historyOf(ctx context.Context, n Node) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookLimit)
	defer cancel()
	other := lookout{config: a.adminOf(n)}
	other.latest.Store(&sighting{})
	defer other.close()
	seen, err := other.query(ctx)
	if err != nil {
		return "", err
	}
	return seen.History, nil
}

// lacking lists the files that the server should keep and does not have.
func lacking(ctx context.Context, conn *pgx.Conn, seen *sighting, u unarchived) ([]archiver.File, error) {
	var size uint64
	var most int64
	history, err := cluster.ParseHistory(seen.ancestry, uint64(seen.Timeline))
	if err == nil {
		err = conn.QueryRow(ctx, boundsQuery).Scan(&size, &most)
	}
	if err != nil {
		return nil, err
	}
	end, oldest := history[len(history)-1].Start, cluster.LSN(0) // a primary's own timeline is its archiver's
	if !seen.Primary {
		if end = seen.replayed; most >= 0 {
			oldest = end - min(end, cluster.LSN(most))
		}
	}
	names, err := absent(ctx, conn, u.upTo(end, history, size))
	var files []archiver.File
	for _, name := range names {
		if _, start, isSegment := parseName(name, size); !isSegment {
			files = append(files, archiver.File{Name: name})
		} else if start >= oldest && u.keeps(start) {
			files = append(files, archiver.File{Name: name, Start: start, End: start + cluster.LSN(size)})
		}
	}
	return files, err
}

// absent returns, sorted, those that are neither in pg_wal nor set aside.
func absent(ctx context.Context, conn *pgx.Conn, files []string) (names []string, err error) {
	if len(files) > 0 {
		err = conn.QueryRow(ctx, absentQuery, files).Scan(&names)
	}
	slices.Sort(names)
	return names, err
}

// writeFile goes through the server, whose files the agent may have no right to touch.
func writeFile(ctx context.Context, conn *pgx.Conn, name string, content []byte) error {
	if err := shell(ctx, conn, beginFile); err != nil {
		return err
	}
	for piece := range slices.Chunk(content, pieceSize) {
		text := base64.StdEncoding.AppendEncode(nil, piece)
		if err := conn.PgConn().ExecParams(ctx, holdPiece, [][]byte{text}, nil, nil, nil).Read().Err; err != nil {
			return err
		}
		if _, err := conn.Exec(ctx, writePiece); err != nil {
			return err
		}
	}
	if strings.HasSuffix(name, ".history") {
		name = "../" + name // the server keeps those for good
	}
	return shell(ctx, conn, fmt.Sprintf(endFile, len(content), name))
}
