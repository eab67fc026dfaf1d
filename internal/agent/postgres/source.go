package postgres

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// A rebuild reads from a standby where it can, since a primary that has just been promoted has nothing to spare.

const (
	// probePatience is how long a standby holds up the choice if it is silent, or has yet to follow a new primary.
	probePatience = time.Second
	probePause    = 200 * time.Millisecond
	// sourceSilence is how long a standby may not answer, before the rebuild goes on from another source.
	sourceSilence = 5 * time.Second
	// sourceLag is how many bytes of log a standby may have left to replay.
	sourceLag = 64 << 20
)

// layout is what all copies of a database share.
type layout struct {
	system                uint64
	segmentSize           uint64
	pageSize, pagesInFile int64
}

// source is one run of a server whose files and log all lie on the upstream's history.
type source struct {
	pgnode.Session
	layout
	addr     string
	upstream cluster.Upstream
	started  time.Time

	// As of the last ask.
	checksums string // data_checksums, in which nodes can differ
	standby   bool
	caughtUp  bool
	written   wal.Checkpoint // its files have all that came before
	replayed  cluster.LSN    // standby only: they have nothing from beyond
}

// A standby is given a name with an epoch only once its log has been shown to lead there. It has reached that epoch when it is past the fork.
const sourceQuery = `
select system_identifier, bytes_per_wal_segment, database_block_size, blocks_per_segment, current_setting('data_checksums'),
       pg_postmaster_start_time(), pg_is_in_recovery(),
       case when pg_is_in_recovery() then current_setting('primary_conninfo') ~ 'application_name=''[^'']*@%[1]d''' and pg_last_wal_replay_lsn() > '%[2]s'
            else starts_with(pg_walfile_name(pg_current_wal_lsn()), '%08[1]X') end,
       exists (select from pg_stat_wal_receiver where status = 'streaming' and latest_end_lsn - pg_last_wal_replay_lsn() < %[3]d)
         and current_setting('recovery_min_apply_delay') = '0',
       timeline_id, (checkpoint_lsn - '0/0')::int8, (redo_lsn - '0/0')::int8, split_part(next_xid, ':', 2)::int8,
       (greatest(pg_last_wal_replay_lsn(), min_recovery_end_lsn) - '0/0')::int8
  from pg_control_system(), pg_control_init(), pg_control_checkpoint(), pg_control_recovery()`

var errNotInEpoch = errors.New("is not in epoch")

// ask fails unless the server has been in the upstream's epoch, without a restart, since it was first asked.
func (src *source) ask(ctx context.Context) error {
	var system int64
	var started time.Time
	var fit bool
	up := src.upstream
	if err := src.Row(ctx, fmt.Sprintf(sourceQuery, up.Epoch, up.History[len(up.History)-1].Start, sourceLag),
		&system, &src.segmentSize, &src.pageSize, &src.pagesInFile, &src.checksums, &started, &src.standby, &fit, &src.caughtUp,
		&src.written.At.Epoch, (*uint64)(&src.written.At.LSN), (*uint64)(&src.written.Redo), &src.written.NextXID, (*uint64)(&src.replayed)); err != nil {
		return err
	}
	if !fit || !src.started.IsZero() && !started.Equal(src.started) {
		return fmt.Errorf("the server at %s %w %d", src.addr, errNotInEpoch, up.Epoch)
	}
	src.system, src.started = uint64(system), started
	return nil
}

var errSilent = errors.New("has fallen silent")

// awaitSilence returns errSilent once a server does not answer. The rebuild's own queries can rightly take any time. Whoever gets an error notices that.
func awaitSilence(ctx context.Context, config *pgx.ConnConfig) error {
	for wait.Sleep(ctx, time.Second) == nil {
		within, cancel := context.WithTimeout(ctx, sourceSilence)
		err := pgnode.Once(within, config, "select")
		if cancel(); errors.Is(err, context.DeadlineExceeded) || pgconn.Timeout(err) {
			return errSilent
		}
	}
	return nil
}

// flush has the source write out its buffers. A standby does so only if it has replayed a newer checkpoint.
// It does not wait beyond the wanted one, since the source goes on to recycle its log, which can take seconds.
func (src *source) flush(ctx context.Context, wanted cluster.LSN) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- pgnode.Once(ctx, src.Config, "checkpoint") }()
	for src.written.Redo < wanted {
		select {
		case err := <-done:
			return errors.Join(err, src.ask(ctx))
		case <-time.After(50 * time.Millisecond):
		}
		if err := src.ask(ctx); err != nil {
			return err
		}
	}
	return nil
}

// reached returns the end of a record beyond which nothing that has been read from the source was written.
func (src *source) reached(ctx context.Context) (at cluster.Position, err error) {
	if !src.standby { // its log may end within a record
		const mark = "select set_config('synchronous_commit', 'local', true), ((" + pgnode.EmptyCommit + ") - '0/0')::int8"
		err = src.Row(ctx, mark, nil, (*uint64)(&at.LSN))
	}
	if err == nil {
		err = src.ask(ctx)
	}
	if at.Epoch = src.upstream.Epoch; src.standby {
		at.LSN = src.replayed
	}
	return at, err
}

// read returns nil for a file that is missing.
func (src *source) read(ctx context.Context, name string, length uint64) (content []byte, err error) {
	err = src.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "select pg_read_binary_file($1, 0, $2, true)", name, length).Scan(&content)
	})
	return content, err
}

// segmentAt names the source's file for that place in the log.
func (s *Server) segmentAt(src *source, at cluster.LSN) string {
	return "pg_wal/" + wal.ArchivedName(src.upstream.History, at, src.segmentSize)
}

// streamsItsLog reports whether a copy of the source can stream all the log that it needs. That opens the segment of each fork
// since the source's checkpoint by that fork's name, which a standby that was rewound may lack. A primary makes a new checkpoint.
func (s *Server) streamsItsLog(ctx context.Context, src *source) (bool, error) {
	if !src.standby || src.written.At.Epoch == src.upstream.Epoch {
		return true, nil
	}
	if err := src.flush(ctx, wal.Endless); err != nil {
		return false, err
	}
	for _, fork := range src.upstream.History {
		if fork.Epoch > src.written.At.Epoch {
			name := "pg_wal/" + filepath.Base(s.wal.SegmentPath(fork.Epoch, fork.Start, src.segmentSize))
			if head, err := src.read(ctx, name, 1); head == nil {
				return false, err
			}
		}
	}
	return true, nil
}

func (s *Server) openSource(ctx context.Context, addr string, upstream cluster.Upstream) (*source, error) {
	config, err := s.ConnConfig(addr)
	if err != nil {
		return nil, err
	}
	config.ConnectTimeout, config.RuntimeParams["application_name"] = 5*time.Second, rebuildName
	src := &source{Session: pgnode.Session{Config: config}, addr: addr, upstream: upstream}
	if err := src.ask(ctx); err != nil {
		src.Close()
		return nil, err
	}
	return src, nil
}

// noteSource has the next rebuild pass over a standby from which one has failed. After the primary, each gets another turn.
func (s *Server) noteSource(src *source, failed bool) {
	if failed && src.standby {
		s.failedSources = append(s.failedSources, src.addr)
	} else {
		s.failedSources = nil
	}
}

// standbySources returns those that have caught up, the likeliest successor last.
func (s *Server) standbySources(ctx context.Context, upstream cluster.Upstream) []*source {
	ctx, cancel := context.WithTimeout(ctx, probePatience)
	defer cancel()
	addrs := slices.DeleteFunc(slices.Clone(s.Opts.Peers()), func(addr string) bool { return addr == upstream.SQLAddr || addr == upstream.SuccessorAddr })
	if slices.Reverse(addrs); upstream.SuccessorAddr != "" {
		addrs = append(addrs, upstream.SuccessorAddr)
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool {
		return slices.Contains(s.failedSources, addr) || slices.Contains(upstream.Distant, addr)
	})
	for {
		if found, late := s.probe(ctx, addrs, upstream); len(found) > 0 || !late || wait.Sleep(ctx, probePause) != nil {
			return found
		}
	}
}

// probe keeps the order of the addresses. It reports whether a server that will not do yet has answered.
func (s *Server) probe(ctx context.Context, addrs []string, upstream cluster.Upstream) ([]*source, bool) {
	found := make([]*source, len(addrs))
	var late atomic.Bool
	var probes sync.WaitGroup
	for i, addr := range addrs {
		probes.Go(func() {
			switch src, err := s.openSource(ctx, addr, upstream); {
			case errors.Is(err, errNotInEpoch):
				late.Store(true)
			case err != nil:
				s.Opts.Log.Debug("a standby cannot be the source of a rebuild", "address", addr, "error", err)
			case src.caughtUp:
				found[i] = src
			default:
				late.Store(true)
				src.Close()
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(found, func(src *source) bool { return src == nil }), late.Load()
}

// chooseSource takes the primary only if no standby will do. If logFrom is given,
// it looks for one that still has the log from there, and reports whether it has found one.
func (s *Server) chooseSource(ctx context.Context, upstream cluster.Upstream, logFrom cluster.LSN) (chosen *source, hasLog bool, err error) {
	var sources []*source
	if !upstream.Direct {
		sources = s.standbySources(ctx, upstream)
	}
	defer func() {
		for _, src := range sources {
			if src != chosen {
				src.Close()
			}
		}
	}()
	for i, standbys := 0, len(sources); i <= standbys; i++ {
		if i == standbys {
			primary, err := s.openSource(ctx, upstream.SQLAddr, upstream)
			if err != nil {
				return nil, false, err
			}
			sources = append(sources, primary)
		}
		if logFrom == 0 {
			break
		}
		if head, err := sources[i].read(ctx, s.segmentAt(sources[i], logFrom), 1); head != nil || err != nil {
			if err != nil {
				return nil, false, err
			}
			return sources[i], true, nil
		}
	}
	return sources[0], false, nil
}
