package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

const (
	// rebuildName is in no quorum, so that a server in doubt acknowledges nothing.
	rebuildName = "holdfast rebuilding"
	// shutdownPatience covers the checkpoint of a clean shutdown.
	shutdownPatience = 5 * time.Minute
	// rewindAttempts allows for a connection that breaks although the source lives on.
	rewindAttempts = 3
)

// Rebuild implements engine.Engine. It takes the cheapest way that is right for what
// the data directory holds, and notes each stage, so that the next call can go on from there.
func (s *Server) Rebuild(ctx context.Context, upstream cluster.Upstream) error {
	if err := s.keepAdopted(); err != nil {
		return err
	}
	if err := s.resolveKept(ctx); err != nil {
		return err
	}
	if err := s.rebuild(ctx, upstream); err != nil {
		return err
	}
	return s.resolveKept(ctx)
}

func (s *Server) rebuild(ctx context.Context, upstream cluster.Upstream) (err error) {
	began, resumed := time.Now(), pgnode.Exists(s.unfinishedPath())
	if err := s.checkLinks(); err != nil {
		return err
	}
	p, err := s.takeStock(ctx, upstream.History)
	if err != nil {
		return err
	}
	if upstream.Keep && !resumed {
		if err := s.keepData(ctx); upstream.IfRoom && errors.Is(err, errNoRoom) {
			s.Opts.Log.Warn("there is no room to keep the old database, whose commits a majority has without it")
		} else if err != nil {
			return err
		}
	}
	var logFrom cluster.LSN
	if p.Stage == patching {
		logFrom = p.Fork
	}
	src, hasLog, err := s.chooseSource(ctx, upstream, logFrom)
	if err != nil {
		return err
	}
	defer src.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if src.standby { // a new epoch ends the rebuild if the primary is lost
		go func(config *pgx.ConnConfig) { cancel(awaitSilence(ctx, config)) }(src.Config)
	}
	defer func() {
		if err != nil && errors.Is(context.Cause(ctx), errSilent) {
			err = fmt.Errorf("the server at %s %w", src.addr, errSilent)
		}
	}()
	control, err := s.ControlData(ctx)
	if err == nil && !pgnode.Exists(s.unfinishedPath()) {
		if _, corrupt := control["WARNING"]; !corrupt && control.Number("Database system identifier") != src.system {
			return fmt.Errorf("%s holds another cluster's database; empty it to let this member join", s.Opts.DataDir)
		}
	}
	// The node gets the source's control file, which would claim checksums for pages that have none.
	if own := control["Data page checksum version"]; hasLog && own != map[string]string{"off": "0", "on": "1"}[src.checksums] {
		s.Opts.Log.Warn("this node takes on the source's data_checksums, so every file is compared with the source's", "data_checksums", src.checksums)
		hasLog = false
	}
	// What is no longer there will be the source's, and may be left half fetched.
	p.Files = slices.DeleteFunc(p.Files, func(name string) bool { return !isThere(s.DataPath(name)) })
	m := &mender{Server: s, src: src, own: p.Files, resumed: resumed, places: places{}}
	// A failure is the data's fault only if the source is still there.
	hopeless := func(err error) bool { return err != nil && !errors.Is(err, errNotStarted) && src.ask(ctx) == nil }
	defer func() { s.noteSource(src, hopeless(err)) }()
	switch {
	case hasLog:
		for attempt := 1; ; attempt++ {
			if err = m.rewind(ctx, &p); err == nil {
				_, err = m.label(ctx, p.Start)
			}
			if attempt == rewindAttempts || !hopeless(err) {
				break
			}
		}
		if err == nil {
			m.report("rewound", began)
		}
	case p.Stage == replaying && upstream.History.Contains(p.Needs):
		s.Opts.Log.Info("going on with the replay of an interrupted rebuild")
		err = m.dropOtherLog(ctx, upstream.History)
	default:
		return m.copyData(ctx, p)
	}
	if err == nil {
		err = m.replay(ctx, p)
	}
	if !hopeless(err) {
		return err
	}
	s.Opts.Log.Warn("the rewind failed, so every file is compared with the source's", "error", err)
	return m.copyData(ctx, p)
}

// takeStock stops the server, and finds out what its files are good for.
func (s *Server) takeStock(ctx context.Context, history cluster.History) (progress, error) {
	p, settled, resumed := s.readProgress(), s.settled, pgnode.Exists(s.unfinishedPath())
	if err := errors.Join(s.Stop(ctx), s.Process.Stop(ctx)); err != nil {
		return p, err
	}
	switch {
	case resumed && p.Placed != s.placed(), s.checkStamps(ctx) != nil:
		return progress{Saved: p.Saved}, nil
	case !resumed && pgnode.Exists(s.DataPath("backup_label")): // its files are from before the checkpoint in its control file
		return progress{Saved: p.Saved}, nil
	case p.Stage == patching, !resumed && pgnode.Exists(s.DataPath(formatFile)):
		if err := s.survey(ctx, &p, history, settled); err != nil && ctx.Err() == nil {
			p.Start = wal.Checkpoint{}
			s.Opts.Log.Warn("the server cannot be rewound, so every file is compared with the source's", "error", err)
		}
	}
	return p, ctx.Err()
}

func (m *mender) report(what string, began time.Time) {
	m.Opts.Log.Info(what, "source", m.src.addr, "standby", m.src.standby, "took", time.Since(began).Round(time.Millisecond),
		"kept", humanize.IBytes(m.kept.Swap(0)), "fetched", humanize.IBytes(m.fetched.Swap(0)))
}

// copyData makes the data directory a base backup of the source, and finishes the rebuild.
func (m *mender) copyData(ctx context.Context, before progress) error {
	began, p := time.Now(), progress{Saved: before.Saved}
	if streams, err := m.streamsItsLog(ctx, m.src); err != nil {
		return err
	} else if !streams {
		if m.src, err = m.openSource(ctx, m.src.upstream.SQLAddr, m.src.upstream); err != nil {
			return err
		}
		defer m.src.Close()
	}
	entries, err := m.claimData(ctx, p)
	if err != nil {
		return err
	}
	// pg_basebackup wants every tablespace empty, and says where they are only when it has filled them.
	var hasTablespaces bool
	if err := m.src.Row(ctx, "select exists (select from pg_ls_dir('pg_tblspc'))", &hasTablespaces); err != nil {
		return err
	}
	if len(entries) == 0 && !hasTablespaces && m.Tools.DirMode().Perm() != pgnode.GroupAccess { // the tool takes the source's modes
		if _, err = m.Process.Run(m.Tools.Command(ctx, "pg_basebackup", "-D", m.Opts.DataDir, "-d", m.toolSource(m.src.addr),
			"--label="+archiver.CopyLabel, "--checkpoint=fast", "--wal-method=stream", "--no-manifest", "--no-password", "--no-clean")); err == nil {
			p.Needs, err = m.src.reached(ctx)
		}
	} else {
		var start wal.Checkpoint
		if start, err = m.mend(ctx, before.Start); err == nil {
			m.report("the files equal the source's", began)
			p.Needs, err = m.label(ctx, start)
		}
	}
	if p.Stage = replaying; err == nil {
		err = m.writeProgress(p)
	}
	if err != nil {
		return err
	}
	return m.replay(ctx, p)
}

// dropOtherLog removes the segments that reach beyond a history's forks, which replay would follow astray, and the files of other histories.
func (m *mender) dropOtherLog(ctx context.Context, history cluster.History) error {
	control, err := m.ControlData(ctx)
	if err != nil {
		return err
	}
	segmentSize := cluster.LSN(control.Number("Bytes per WAL segment"))
	if err := m.keepDiverged(history, segmentSize); err != nil {
		return err
	}
	names, err := m.wal.Files()
	if err != nil {
		return err
	}
	for _, name := range names {
		_, other := leaves(name, history, segmentSize)
		if filepath.Ext(name) == ".history" {
			own, _ := m.wal.ReadHistory(wal.TimelineOf(name)) // one that cannot be read is replaced
			i := slices.IndexFunc(history, func(f cluster.Fork) bool { return f.Epoch == wal.TimelineOf(name) })
			isPlaceholder := len(own) == 1 && i < 0 && wal.TimelineOf(name) < history[len(history)-1].Epoch
			other = !isPlaceholder && (i < 0 || !slices.Equal(own, history[:i+1]))
		}
		if other || strings.HasPrefix(name, "xlogtemp.") {
			err = errors.Join(err, os.Remove(m.DataPath("pg_wal", name)), m.archive.SetStatus(name, ""))
		}
	}
	return errors.Join(err, m.dropOtherSummaries(history), pgnode.SyncDir(m.LogDir()))
}

// errNotStarted is a rebuilt server that did not start for a reason other than its data. It would not after a copy either.
var errNotStarted = errors.New("the rebuilt server does not start")

// replay runs the copy until it is consistent, and believes it only once it has been seen to lie on the upstream's history.
func (m *mender) replay(ctx context.Context, p progress) error {
	began, history := time.Now(), m.src.upstream.History
	if err := m.Sharing.RestoreOverrides(p.Saved); err != nil {
		return err
	}
	if err := m.wal.WriteHistories(history, m.src.upstream.Epoch); err != nil {
		return err
	}
	from, err := m.replayStart(ctx)
	if err != nil {
		return err
	}
	if err := m.checkReplay(ctx, from, p); err != nil {
		return err
	}
	if err := m.log().checkNewTablespaces(ctx, from); err != nil {
		return fmt.Errorf("%w: %w", errNotStarted, err)
	}
	if err := m.launch(ctx, m.src.addr); errors.Is(err, pgnode.ErrBadData) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errNotStarted, err)
	}
	settled, err := m.settle(ctx)
	if err != nil {
		return err
	}
	if !history.Contains(settled.Position) {
		return fmt.Errorf("the log still ends at %s, off the surviving history", settled.Position)
	}
	if err := m.checkReplay(ctx, from, p); err != nil { // the server has fetched the end of the log itself
		return err
	}
	m.Opts.Log.Info("replayed", "to", settled.Position.String(), "took", time.Since(began).Round(time.Millisecond))
	if err := errors.Join(m.checkPlaces(p), m.forgetLogStamp()); err != nil {
		return err
	}
	return m.finishData()
}

// toolSource is conninfo for one of PostgreSQL's programs, with the settings of the agent's own sessions.
func (s *Server) toolSource(addr string) string {
	options := []string{senderTimeout}
	for _, name := range slices.Sorted(maps.Keys(s.Login.RuntimeParams)) {
		if name != "application_name" {
			options = append(options, "-c", name+"="+strings.ReplaceAll(s.Login.RuntimeParams[name], " ", `\ `))
		}
	}
	return s.conninfo(addr, rebuildName) + " options=" + word(strings.Join(options, " "))
}
