package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/major"
	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/dirlock"
	"holdfast/internal/shared/wait"
)

// ErrRestart, as the cause of Run's context or as its result, means that the
// server is left running for another agent process, which must start at once.
var ErrRestart = errors.New("the agent restarts")

// stopPatience bounds each step of stopping, but for the wait for the archive.
const stopPatience, archivePatience = 5 * time.Second, 20 * time.Second

// Agent is one member of the cluster.
type Agent struct {
	cfg      Config
	rules    cluster.Config
	log      *slog.Logger
	identity *control.Identity
	lock     *os.File // on cfg.Dir

	certFile, keyFile string

	engine   engine.Engine
	database server.Database
	control  *server.Server
	store    *store.Store
	embedded *store.Embedded // nil unless this member embeds etcd
	peers    *peers

	events  chan event
	done    chan struct{} // closed once events are no longer read
	notes   chan slog.Record
	saved   cluster.Saved
	retired string // see isRetired
	// observe wakes pollStatus. It has no buffer: a reading that is under way will do.
	observe chan struct{}

	// These belong to the loop.
	cancelOp context.CancelFunc
	opDone   chan struct{}

	etcdDown  atomic.Bool
	probing   atomic.Bool
	testing   atomic.Bool // the disk
	turn      turn
	published published
	shelves   shelfState

	handedOver atomic.Uint64 // the last epoch that a switchover has ended
}

// event hands the node one input, at the moment of its turn.
type event func(node *cluster.Node, now time.Time) cluster.Output

// New checks the configuration and takes possession of the agent's directory.
func New(cfg Config, log *slog.Logger) (a *Agent, err error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	cfg = cfg.WithDefaults()
	a = &Agent{cfg: cfg, log: log, events: make(chan event, 256), done: make(chan struct{}), notes: make(chan slog.Record, 1024)}
	a.observe, a.turn = make(chan struct{}), newTurn()
	a.rules = cluster.Config{Self: cfg.self().listed(), Host: engine.Host(), Adopt: cfg.Adopt, Boot: rand.Uint64() >> 1, FailureTimeout: cfg.FailureTimeout, Lease: cfg.Lease}
	for _, m := range cfg.Members {
		a.rules.Founders = append(a.rules.Founders, m.listed())
	}
	if a.identity, err = control.NewIdentity(cfg.Secret); err != nil {
		return nil, err
	}
	if a.lock, err = dirlock.Take(cfg.Dir, 0o711, "another agent is using"); err != nil {
		return nil, err
	}
	if err := a.prepare(); err != nil {
		a.lock.Close()
		return nil, err
	}
	return a, nil
}

func (a *Agent) prepare() (err error) {
	if err := major.Mend(engine.Options{Dir: filepath.Clean(a.cfg.Dir), DataDir: filepath.Clean(a.cfg.DataDir)}); err != nil {
		return err
	}
	retired, _ := Binding(major.KeptState(a.cfg.Dir)) // a damaged state names no cluster
	a.retired = retired.Cluster
	if a.saved, err = a.loadState(); err != nil {
		return err
	}
	if err := a.cfg.checkRegions(a.saved.Record, a.etcdDir()); err != nil {
		return err
	}
	if a.certFile, a.keyFile, err = a.identity.WriteFiles(a.cfg.Dir); err != nil {
		return err
	}
	a.engine, a.database, err = a.newEngine(engine.Options{
		Name: a.cfg.Name, Dir: a.cfg.Dir, DataDir: a.cfg.DataDir, Listen: a.cfg.listenAddr(a.cfg.self().SQLAddr),
		AgentPassword: a.identity.Password(engine.AgentRole), SuperuserPassword: a.cfg.SuperuserPassword,
		MaxConnections: a.cfg.Backends, Settings: a.cfg.Settings, BinDir: a.cfg.PGBin, RunAs: a.cfg.RunAs,
		HBA: a.cfg.HBA, ProxyRules: a.cfg.ProxyRules, Adopt: a.cfg.Adopt, ForReports: a.cfg.self().NoReads, CertFile: a.certFile, KeyFile: a.keyFile, Log: a.log,
		Peers: a.peerServers, Leader: func() *cluster.Heartbeat { return a.published.snapshot().Leader },
		WantsCauses: func() bool { return a.published.snapshot().WantsCauses },
		SharesFiles: func() bool { return a.published.snapshot().SharesFiles },
		LastRecord:  func() cluster.Record { return a.published.snapshot().Record },
		Record:      a.published.record, Members: a.published.members, Changed: a.observeNow, Exited: func() { go a.post((*cluster.Node).Exited) },
	})
	if err != nil {
		return err
	}
	a.published.init(a.rules.Self, a.saved.Record)
	a.control = server.New(server.Config{
		Node: a.cfg.Name, Host: a, Database: a.database, Backends: a.cfg.Backends, Logger: a.log,
		ModeFile: filepath.Join(a.cfg.Dir, "async-epoch"), ExposureDir: filepath.Join(a.cfg.Dir, "exposures"),
		RosterFile: filepath.Join(a.cfg.Dir, "proxies.json"),
	})
	return nil
}

// SetBackends changes the fleet's connection budget, as far as the server has room.
func (a *Agent) SetBackends(n int) { a.control.SetBackends(n) }

// Run serves until ctx ends, and then stops the server. See ErrRestart for the
// exception. An Agent runs once.
func (a *Agent) Run(ctx context.Context) error {
	defer a.lock.Close()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	// What the loop depends on outlasts it.
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()

	a.peers = newPeers(life, a.cfg, a.identity)
	if err := a.openStore(life); err != nil {
		return err
	}
	stopServing, err := a.serve(life)
	if err != nil {
		return err
	}
	defer stopServing()
	var background sync.WaitGroup
	if a.embedded != nil {
		background.Go(func() {
			if err := a.embedded.Run(life); err != nil {
				a.AnnounceRestart(ctx)
				fail(fmt.Errorf("%w: %w", ErrRestart, err))
			}
		})
	}
	go a.control.Run(life)
	go a.followRecord(life, fail)
	go a.pollStatus(ctx)
	go a.rehearse(ctx)
	go a.tendStreamedArchive(ctx)
	if a.rules.Self.Region != "" {
		go a.tendMoves(ctx)
	}

	a.log.Info("the agent has started", "node", a.cfg.Name, "engine", a.cfg.Engine, "data_dir", a.cfg.DataDir)
	var logging sync.WaitGroup
	logging.Go(func() { a.logNotes(life) })
	defer waitFor(&logging, stopPatience)
	a.loop(ctx)
	close(a.notes)

	cause := context.Cause(ctx)
	if errors.Is(cause, ErrRestart) {
		if a.embedded != nil && !errors.Is(cause, store.ErrBroken) {
			a.embedded.Yield()
		}
		return cause
	}
	unarchived := a.archiveLog(life, archivePatience, true)
	unshelved := a.shelveAtEnd(life)
	stopping, cancel := context.WithTimeout(life, stopPatience)
	defer cancel()
	if quitter, ok := a.engine.(engine.Quitter); ok {
		err = quitter.Quit(stopping)
	} else {
		err = a.engine.Stop(stopping)
	}
	end()
	waitFor(&background, stopPatience)
	if errors.Is(cause, store.ErrNewerFormat) {
		return cause
	}
	return errors.Join(unarchived, unshelved, err)
}

// archiveLog comes before a primary is stopped for good, since no other may follow it.
func (a *Agent) archiveLog(ctx context.Context, patience time.Duration, last bool) error {
	archiver, ok := a.engine.(engine.Archiver)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return archiver.ArchiveLog(ctx, last)
}

func waitFor(group *sync.WaitGroup, patience time.Duration) {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(patience):
	}
}

// loop is the only goroutine that touches the rules.
func (a *Agent) loop(ctx context.Context) {
	node := cluster.NewNode(time.Now(), a.rules, a.saved)
	tick := time.NewTimer(cluster.TickInterval)
	defer tick.Stop()
	var tickAt, observedAt time.Time
	for next := event((*cluster.Node).Tick); ctx.Err() == nil; {
		out := next(node, time.Now())
		// The lease must be gone from the snapshot before anything is promised.
		before, snapshot := a.published.snapshot(), node.Snapshot()
		a.published.set(snapshot)
		if snapshot.Record.Newer(before.Record) {
			a.useRecord(snapshot.Record)
		}
		a.carryOut(ctx, out)
		// Waking costs more than the work, so the server is read along with the heartbeats.
		if time.Since(observedAt) > a.rules.HeartbeatInterval()*3/4 {
			observedAt = time.Now()
			a.observeNow()
		}
		// Other events must not put off a tick that is due at short intervals.
		if rest := node.Rest(); rest > cluster.TickInterval || time.Until(tickAt) > rest || !time.Now().Before(tickAt) {
			tickAt = time.Now().Add(rest)
			tick.Reset(rest)
		}
		select {
		case next = <-a.events:
		case <-tick.C:
			next = (*cluster.Node).Tick
		case <-ctx.Done():
		}
	}
	close(a.done)
	a.published.set(cluster.Snapshot{Record: node.Snapshot().Record})
	if a.opDone != nil {
		<-a.opDone
	}
}

func (a *Agent) post(e event) {
	select {
	case a.events <- e:
	case <-a.done:
	}
}

func (a *Agent) carryOut(ctx context.Context, out cluster.Output) {
	if out.Save != nil {
		a.saveState(*out.Save)
	}
	if out.Op != nil {
		a.startOp(ctx, *out.Op)
	}
	for _, m := range out.Messages {
		a.peers.send(m)
	}
	if update := out.Update; update != nil {
		go func() {
			record, err := a.store.UpdateAs(ctx, a.rules.Self, update.Change)
			a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Updated(now, update.ID, record, err) })
		}()
	}
	if member := out.Probe; member != nil && a.probing.CompareAndSwap(false, true) {
		go func() {
			defer a.probing.Store(false)
			if a.peers.refuses(ctx, member.AgentAddr) && a.peers.refuses(ctx, member.SQLAddr) {
				a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Refused(now, member.Name) })
			}
		}()
	}
	if out.Observe {
		a.observeNow()
	}
	if out.TestDisk && a.testing.CompareAndSwap(false, true) {
		go a.testDisk()
	}
	for _, note := range out.Notes {
		select {
		case a.notes <- slog.NewRecord(time.Now(), slog.LevelInfo, note, 0):
		default: // the log has taken nothing for a long time
		}
	}
}

func (a *Agent) observeNow() { wait.Nudge(a.observe) }

// logNotes keeps a log that stalls from holding up the loop, and with it the heartbeats.
func (a *Agent) logNotes(ctx context.Context) {
	for note := range a.notes {
		if a.log.Enabled(ctx, note.Level) {
			_ = a.log.Handler().Handle(ctx, note) // there is nowhere to report it
		}
	}
}
