// Package postgres is the engine that runs stock PostgreSQL, 15 or newer.
//
// Its timeline is the cluster's epoch. It always starts as a standby that
// follows nobody, and its role is changed by rewriting one small settings file.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/entrance"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/sharing"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// Server implements engine.Engine.
type Server struct {
	*pgnode.Node
	wal wal.Dir

	// Each has one user at a time. Status has its own, so that it never waits for an op.
	ops, status pgnode.Session
	flusher     flusher       // belongs to Status
	logDevice   engine.Device // likewise
	hastened    int           // likewise: see hastenRetransmits
	stamper     stamper       // likewise
	oldLocks    oldLocks      // likewise
	copies      copyKeeper    // likewise
	unshared    sharingWatch  // likewise
	priorities  priorities    // likewise
	rest        rest
	unpausedAt  time.Time   // likewise: when replay was last seen not to be paused
	restoring   atomic.Bool // see restoreDatabase

	spares      chan *pgx.Conn // see Rehearse
	spareSender atomic.Pointer[pgconn.PgConn]
	hold        replayHold
	unwritten   atomic.Int64

	Entrance      *entrance.Keeper
	archive       *archiver.Keeper
	notes         roleNotes
	asked         struct{ system, note string } // see takeOverUpgraded
	overwriting   string                        // an archive_command that was seen to
	answerNames   []string                      // see checkCommandLine
	Sharing       *sharing.Keeper
	subscriptions subscriptionKeeper
	slots         *slots.Keeper

	roleMu   sync.Mutex  // orders the writes of role.conf
	shelving sync.Mutex  // keeps a start from removing files that Shelve has yet to link
	shutDown atomic.Bool // by Shelve, since the last Stop

	settled *cluster.Position // while the server is detached at that position
	killed  killed
	closed  bool // see isClosed

	failedSources []string // see noteSource

	// For the spare segments, and a follower's start.
	segmentSize uint64
	carriedTo   uint64 // the epoch that Expect has given them to
	carried     bool   // there were some
	startup     int    // the process that replays; zero if the server is closed

	mu          sync.Mutex // guards the rest, which Status shares with the ops
	delay       string     // the user's recovery_min_apply_delay, while it is lifted
	oldest      cluster.LSN
	choresAt    time.Time
	autoChanged time.Time // of postgresql.auto.conf, when it was last checked
}

// New prepares the agent's directory. It starts nothing.
func New(opts engine.Options) (*Server, error) {
	node, err := pgnode.New(opts)
	if err != nil {
		return nil, err
	}
	s := &Server{Node: node, wal: wal.Dir{Node: node}}
	s.archive = archiver.New(node, archiver.Hooks{Always: s.followHeritage, OnPrimary: s.tendRole})
	s.slots = slots.New(node, slots.Host{Ops: &s.ops, Status: &s.status, IsClosed: s.isClosed, Barrier: s.commitBarrier})
	s.Entrance = entrance.New(node)
	s.Sharing = &sharing.Keeper{Node: node}
	s.ops.Config, s.status.Config = s.Login, s.Login
	if err := s.prepareDirs(); err != nil {
		return nil, err
	}
	s.Rescue = s.Entrance.RescueConfigs()
	s.ops.Rescue, s.status.Rescue = s.Rescue, s.Rescue
	s.spares = make(chan *pgx.Conn, spareSessions)
	s.ops.Spares = s.spares
	return s, nil
}

// Inspect implements engine.Engine.
func (s *Server) Inspect(ctx context.Context) (cluster.Found, error) {
	found, err := s.inspect(ctx)
	if err == nil && found.HasData && found.Instance == "" {
		err = s.inspectHeritage(ctx)
	}
	found.Remains = !found.HasData && (s.readProgress().Promoted || pgnode.Exists(s.DataPath(formatFile)) && !pgnode.Exists(s.unfinishedPath()))
	return found, err
}

func (s *Server) inspect(ctx context.Context) (cluster.Found, error) {
	if err := s.Process.Attach(ctx); err != nil {
		return cluster.Found{}, err
	}
	if err := s.resolveKept(ctx); err != nil {
		return cluster.Found{}, err
	}
	if pgnode.Exists(s.unfinishedPath()) {
		return s.inspectUnfinished(ctx)
	}
	hasData, err := s.inspectData(ctx)
	if err != nil {
		return cluster.Found{}, err
	}
	found := cluster.Found{HasData: hasData, Instance: s.Instance()}
	if found.Instance == "" {
		if err = s.strayServer(); err == nil && hasData && s.ranOutside() {
			if err = s.abandonShelves(); err == nil { // that server has used the same files
				found.HasData, err = s.takeBack(ctx)
			}
		}
		return found, err
	}
	if found.Primary = s.toldToLead(); !found.Primary && !pgnode.Exists(s.DataPath(pgnode.StandbySignal)) {
		return cluster.Found{}, errors.Join(s.disown(promotedByHand), s.Stop(ctx))
	}
	if s.closed = !s.TakesConnections(); !found.Primary {
		s.setRole(0, s.toldToFollow())
		s.holdReplay()
	}
	if found.Primary {
		timelines, err := s.wal.HistoryFiles()
		if err != nil || len(timelines) == 0 {
			return found, err
		}
		s.setRole(timelines[len(timelines)-1], 0)
	}
	return found, nil
}

func (s *Server) setRole(epoch, following uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.SetEpochs(epoch, following)
	s.oldest, s.choresAt = 0, time.Time{}
	s.slots.InterruptSync()
}

// Start implements engine.Engine.
func (s *Server) Start(ctx context.Context) error {
	err := s.Process.Stop(ctx) // waits out what Stop has killed
	if err == nil {
		err = s.checkLinks()
	}
	if err == nil {
		err = cmp.Or(s.checkUnshared(), errors.Join(s.checkStamps(ctx), s.slots.MarkSlots()))
	}
	if err == nil {
		err = s.wal.DropUnreachedTimelines(ctx)
	}
	if err == nil {
		err = s.checkRestart(ctx)
	}
	if err == nil {
		err = s.launch(ctx, "")
	}
	if err != nil && !errors.Is(err, pgnode.ErrBadData) {
		return fmt.Errorf("%w (%w)", err, cluster.ErrNotTheData)
	}
	if err != nil && s.keepsDelay(ctx) {
		return fmt.Errorf("%w (%w, so without a vote it is not rebuilt; end the delay, or empty %s)", err, cluster.ErrDelayed, s.Opts.DataDir)
	}
	return err
}

// keepsDelay is for a server that may have failed before its settings were written.
func (s *Server) keepsDelay(ctx context.Context) bool {
	_ = s.configure(ctx, role{}) // those of its last start will have to do
	delay := s.setDelay(ctx)
	return delay != "" && delay != "0"
}

// launch starts the server as a standby and waits until it answers. It fetches log
// from the server at source, if any, without acknowledging it.
func (s *Server) launch(ctx context.Context, source string) error {
	err := s.launchWith(ctx, source, nil)
	if errors.Is(err, errEnded) {
		return s.whyEnded(ctx, source)
	}
	return err
}

func (s *Server) launchWith(ctx context.Context, source string, moreArgs []string) error {
	s.setRole(0, 0)
	s.settled, s.closed = nil, false
	if err := s.checkUnshared(); err != nil { // the last attempt may have found that
		return err
	}
	if err := s.tidyShelves(); err != nil {
		return err
	}
	bell, err := newDoorbell(ctx, s.holdReplay)
	if err != nil {
		return err
	}
	defer bell.Close()
	if err := s.configure(ctx, role{conninfo: bell.conninfo(s, source)}); err != nil {
		return err
	}
	// Every process is known to be gone, but PostgreSQL would take a reused or
	// unreaped process number for its predecessor.
	if err := pgnode.RemoveIfExists(s.DataPath("postmaster.pid"), s.DataPath(recoverySignal), s.DataPath("promote")); err != nil {
		return err
	}
	if err := errors.Join(s.Tools.Write(s.DataPath(pgnode.StandbySignal), nil), s.barTablespaces(false), s.noteOwned()); err != nil {
		return err
	}
	args, err := s.slots.MakeRoom(ctx, append(s.serverArgs(), moreArgs...))
	if err != nil {
		return err
	}
	line, err := newLifeline()
	if err != nil {
		return err
	}
	defer line.close()
	if err := s.startServer(ctx, args); err != nil {
		return err
	}
	if err := s.awaitStandby(ctx, bell, source != ""); err != nil {
		return err
	}
	s.holdReplay()
	s.hold.keepIn(line)
	if err := line.tie(s.Process.PID()); err != nil {
		s.Opts.Log.Warn("if this postmaster alone is killed, its backends may briefly show a commit that no standby has", "reason", err)
	}
	// The server does not flush that file, and one that a power loss had emptied would pass for somebody else's; see ranOutside.
	return errors.Join(s.writeRole(role{}), s.Reload(), pgnode.SyncDir(s.DataPath(lastStartFile)))
}

// awaitStandby returns once a standby that has just been started answers, or has turned out closed.
func (s *Server) awaitStandby(ctx context.Context, bell *doorbell, fetches bool) error {
	return s.awaitStart(ctx, func() (bool, error) {
		switch rings := bell.rings.Load(); {
		case s.TakesConnections():
			return true, s.tryLogin(ctx)
		case fetches && rings > starvedLimit:
			return false, errLogEnds
		case !fetches && rings > closedLimit:
			s.closed = true
			return true, s.checkConsistent(ctx)
		}
		return false, nil
	})
}

func (s *Server) tryLogin(ctx context.Context) error {
	const undefinedFile, dataCorrupted, indexCorrupted = "58P01", "XX001", "XX002"
	err := s.ops.Exec(ctx, "select")
	if err == nil {
		_ = s.acceptSettings(ctx, &s.ops) // Rehearse tries again, and reports
		return s.checkModules(ctx)
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && slices.Contains([]string{undefinedFile, dataCorrupted, indexCorrupted}, refusal.Code) {
		return fmt.Errorf("%w: %w", pgnode.ErrBadData, err)
	}
	return err
}

const loadModules = "load '$libdir/pg_walinspect'; load '$libdir/pageinspect'"

// checkModules keeps a server out of the cluster on which commits in doubt could not be settled, or defaults would leak.
func (s *Server) checkModules(ctx context.Context) error {
	if err := s.ops.Exec(ctx, loadModules); err != nil {
		return fmt.Errorf("the modules pg_walinspect and pageinspect of PostgreSQL's contrib package are needed: %w", err)
	}
	return nil
}

// awaitStart polls until the server is ready or has ended.
func (s *Server) awaitStart(ctx context.Context, ready func() (bool, error)) error {
	for pause := 5 * time.Millisecond; ; pause = min(pause+time.Millisecond, 100*time.Millisecond) {
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
		if s.Instance() == "" {
			return errEnded
		}
		if done, err := ready(); done || err != nil {
			return err
		}
	}
}

// strayServer finds a server on the data directory that no agent has started.
func (s *Server) strayServer() error {
	if pid := s.serverInData(); pid != 0 && !s.Process.Started(pid) {
		return fmt.Errorf("a server that this agent did not start (process %d) is using %s; stop it", pid, s.Opts.DataDir)
	}
	return nil
}

// serverInData is the process that runs on the data directory, or zero.
func (s *Server) serverInData() int {
	text, _ := os.ReadFile(s.DataPath("postmaster.pid")) // absent after a clean stop
	pid, _, _ := strings.Cut(string(text), "\n")
	pid = strings.TrimPrefix(pid, "-") // a single-user server's
	number, err := strconv.Atoi(pid)
	data, dataErr := os.Stat(s.Opts.DataDir)
	if cwd, cwdErr := os.Stat("/proc/" + pid + "/cwd"); cmp.Or(err, dataErr, cwdErr) != nil || !os.SameFile(cwd, data) {
		return 0
	}
	return number
}

// Stop implements engine.Engine.
func (s *Server) Stop(ctx context.Context) error {
	s.ops.Close()
	s.settled, s.killed = nil, killed{}
	ran := s.shutDown.Swap(false) || s.Instance() != ""
	err := s.Process.Kill(ctx)
	if ran && err == nil {
		s.noteKill()
	}
	return err
}

// Quit implements engine.Quitter. The postmaster gives its shared memory back,
// which after a SIGKILL only its successor can do.
func (s *Server) Quit(ctx context.Context) error {
	var err error
	running := s.Instance() != ""
	if !running { // orphans may be left
		err = errors.Join(s.Stop(ctx), s.Process.Stop(ctx))
	} else {
		s.noteConfirmed(ctx)
		err = s.Process.Shutdown(ctx, syscall.SIGQUIT, 2*time.Second)
	}
	if err != nil || s.strayServer() != nil {
		return err
	}
	if running {
		s.noteStop()
	}
	return errors.Join(s.slots.Remove(), s.barTablespaces(false))
}

// Close implements engine.Engine.
func (s *Server) Close() {
	s.ops.Close()
	s.status.Close()
	s.archive.Close()
	s.slots.Close()
	s.hold.close()
	s.dropSpares()
}
