package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
)

// spareSessions is what a promotion uses: one for the ops, and one for the barrier.
const spareSessions = 2

// promotionSegments is the room that a promotion needs: a copy of the last segment, the next, and one to go on with.
const promotionSegments = 3

// obstacleQuery names what a promotion would trip over in the server. $1 is the slots that it needs.
const obstacleQuery = `select coalesce(
  (select 'the role ' || session_user || ' is not a superuser' where current_setting('is_superuser') = 'off'),
  (select 'it has no replication slot ' || min(slot) from unnest($1::text[]) slot where slot not in (select slot_name from pg_replication_slots)),
  (select 'summarize_wal is on, and its WAL summarizer does not run'
    where current_setting('summarize_wal', true) = 'on' and current_setting('archive_mode') <> 'off'
      and not exists (select from pg_stat_get_activity(null) where backend_type = 'walsummarizer')), ''),
  pg_size_bytes(current_setting('wal_segment_size'))`

// Rehearse implements engine.Rehearser. It also keeps the sessions open that a
// promotion will use, so that one needs no free connection.
func (s *Server) Rehearse(ctx context.Context) error {
	var wanted []string
	for _, member := range s.Opts.Members() {
		if member != s.Opts.Name {
			wanted = append(wanted, slots.Name(member))
		}
	}
	conn, err := pgnode.Connect(ctx, s.Login)
	if err != nil {
		return obstacle("its agent cannot log in", err)
	}
	trial := pgnode.Session{Config: s.Login, Conn: conn}
	defer trial.Close()
	var found string
	var segmentSize uint64
	if err := trial.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, obstacleQuery, wanted).Scan(&found, &segmentSize)
	}); err != nil {
		return obstacle("its server does not answer", err)
	}
	if found != "" {
		return errors.New(found)
	}
	var startup int
	for _, step := range []struct {
		failure string
		try     func() error
	}{
		{"its agent cannot see replay", func() error {
			return trial.Row(ctx, fmt.Sprintf(replayState, "null"), nil, &startup, nil, nil, nil, nil)
		}},
		{"its agent cannot signal the server", func() error { return errors.Join(syscall.Kill(startup, 0), s.Process.Signal(0)) }},
		{"a module of the contrib package is missing", func() error { return trial.Exec(ctx, loadModules) }},
		{"its agent gets no replication connection", func() error { return s.renewSpareSender(ctx) }},
		{cluster.CannotDetach, func() error { return s.tryWriting(s.ServerPath("rehearsal")) }},
		{"its settings files have an error", func() error { return s.acceptSettings(ctx, &trial) }},
		{"its log's disk takes no new file", func() error { return engine.TestDisk(s.LogDir()) }},
		{"its log's disk is full", func() error { return hasRoom(s.LogDir(), promotionSegments*segmentSize) }},
		{"its agent cannot log in", func() error { return s.renewSpares(ctx, &trial) }},
	} {
		if err := step.try(); err != nil {
			return obstacle(step.failure, err)
		}
	}
	return nil
}

// obstacle keeps only the root of an error, so that the text stays the same while the cause does.
func obstacle(failure string, err error) error {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return fmt.Errorf("%s: %s", failure, refusal.Message)
	}
	if number, ok := errors.AsType[syscall.Errno](err); ok {
		err = number
	}
	text, _, _ := strings.Cut(err.Error(), "\n")
	return fmt.Errorf("%s: %s", failure, text)
}

func (s *Server) tryWriting(path string) error {
	if err := s.Tools.WriteQuickly(path, "test"); err != nil {
		return err
	}
	return os.Remove(path)
}

func hasRoom(dir string, size uint64) error {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(dir, &stat); err != nil || stat.Bavail*uint64(stat.Bsize) >= size {
		return err
	}
	return fmt.Errorf("less than %s is free", pgconf.Megabytes(size>>20))
}

// renewSpares puts a session that has just worked in the place of the oldest, and fills any that are empty.
func (s *Server) renewSpares(ctx context.Context, newest *pgnode.Session) error {
	if len(s.spares) == spareSessions {
		s.dropSpare()
	}
	s.spares <- newest.Conn // nobody else adds any
	for newest.Conn = nil; len(s.spares) < spareSessions; {
		conn, err := pgnode.Connect(ctx, s.Login)
		if err != nil {
			return err
		}
		s.spares <- conn
	}
	return nil
}

func (s *Server) dropSpare() {
	select {
	case conn := <-s.spares:
		conn.Close(context.Background())
	default:
	}
}

func (s *Server) dropSpares() {
	s.setSpareSender(nil)
	for range spareSessions {
		s.dropSpare()
	}
}
