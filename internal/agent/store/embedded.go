package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

const (
	// An election takes between one and two timeouts, which must fit into the
	// failure timeout in case the leader dies together with the primary.
	tickMs     = 50
	electionMs = 250

	maxLearners = 8 // members that can be joining at once

	tendInterval = 100 * time.Millisecond
	// leaderlessPatience is how long a member goes without a leader before it
	// asks whether the others have lost their data.
	leaderlessPatience = 2 * time.Second
	// roomNeeded is free space without which etcd is not started: it treats a
	// full disk as fatal.
	roomNeeded = 16 << 20
)

func init() { wal.SegmentSizeBytes = 4 << 20 } // the record is small

// ErrBroken means that etcd has failed in a way that only a new process can
// recover from. The member's data has been marked for replacement.
var ErrBroken = errors.New("the embedded etcd has failed")

var errRemoved = errors.New("this member has been removed")

// Peer is one member of the embedded etcd.
type Peer struct{ Name, PeerAddr, ClientAddr string }

// Holding is what a member has on its disk.
type Holding struct {
	Data   bool // it has data that it can start from
	Joined bool // and with that it has been part of a working cluster
	Record cluster.Record
	// Entering means that it is starting without data; see Embedded.takeTurn.
	Entering bool
	State    State // as it last was, if its disk has stalled
	Leads    bool  `json:",omitempty"`
	// Seats is as Embedded.Seats gives them.
	Seats []string `json:",omitempty"`
	// Absent comes from an agent that embeds no etcd.
	Absent bool `json:",omitempty"`
}

// EmbeddedConfig describes this agent's member.
type EmbeddedConfig struct {
	Dir               string
	Self, Listen      Peer
	Peers             []Peer // including Self
	CertFile, KeyFile string
	ServerName        string
	Log               *slog.Logger

	// Ask returns another member's Holding, by way of its agent.
	Ask func(ctx context.Context, name string) (Holding, error)
	// Heirs lists the members that should have the leadership in place of this
	// one. It is empty unless this node might fail together with the primary.
	Heirs func() []string
}

// Embedded is an etcd member that looks after itself. Raft cannot tolerate a
// member that forgets, so one whose disk is old, empty or broken, or whose log
// has parted from the others', leaves the cluster and joins it anew.
type Embedded struct {
	cfg      EmbeddedConfig
	store    *Store
	broken   chan string
	etcd     atomic.Pointer[embed.Etcd]
	entering atomic.Bool
	alone    atomic.Bool  // see StandAlone
	applied  atomic.Value // a State
}

// NewEmbedded starts nothing. The store must have every member's endpoint.
func NewEmbedded(cfg EmbeddedConfig, store *Store) *Embedded {
	return &Embedded{cfg: cfg, store: store, broken: make(chan string, 1)}
}

func (e *Embedded) path(name string) string { return filepath.Join(e.cfg.Dir, name) }

// The marker holds the member's address, and says that its data is to be used.
// Removing it needs no free space.
const (
	usableMarker = "usable"
	joinedMarker = "joined"
)

// Holding describes this member's disk.
func (e *Embedded) Holding() Holding {
	addr, _ := os.ReadFile(e.path(usableMarker)) // absent on an empty disk
	h := Holding{Record: e.store.Remember(cluster.Record{}), Entering: e.entering.Load(), Leads: e.Leads(), Seats: e.Seats()}
	h.State, _ = e.applied.Load().(State) // unset at first
	h.Data = string(addr) == e.cfg.Self.PeerAddr && wal.Exist(filepath.Join(e.cfg.Dir, "member", "wal"))
	_, err := os.Stat(e.path(joinedMarker))
	h.Joined = h.Data && err == nil
	return h
}

// mark writes a marker to disk. One that a power loss emptied would cost the member its data.
func (e *Embedded) mark(name string, content []byte) error {
	return renameio.WriteFile(e.path(name), content, 0o600, renameio.WithTempDir(e.cfg.Dir))
}

func (e *Embedded) discard() { _ = os.Remove(e.path(usableMarker)) } // it may be gone already

// Run keeps the member going until ctx ends or it is broken.
func (e *Embedded) Run(ctx context.Context) error {
	done := make(chan struct{})
	go func() { // it never returns if etcd breaks under it
		defer close(done)
		var reported string
		for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; pause = rand.N(tendInterval) {
			if err := e.runOnce(ctx); err != nil && ctx.Err() == nil && err.Error() != reported {
				reported = err.Error()
				e.cfg.Log.Info("the embedded etcd is not running", "reason", err)
			}
		}
	}()
	select {
	case <-done:
		return nil
	case reason := <-e.broken:
		return fmt.Errorf("%w: %s", ErrBroken, reason)
	}
}

func (e *Embedded) runOnce(ctx context.Context) error {
	if slices.Contains(e.store.Remember(cluster.Record{}).Removed, e.cfg.Self.Name) {
		e.discard()
		return errRemoved
	}
	if !e.Holding().Data {
		if err := os.RemoveAll(e.cfg.Dir); err != nil {
			return err
		}
	}
	if err := e.checkRoom(); err != nil {
		return err
	}
	config := e.config()
	config.ForceNewCluster = e.alone.Swap(false) && e.Holding().Joined && e.knowsEachOutcome()
	defer e.entering.Store(false)
	if !e.Holding().Data {
		if err := e.enter(ctx, config); err != nil {
			return err
		}
	}
	peerGate, err := newGate(ctx, e.cfg.Listen.PeerAddr, config.PeerTLSInfo)
	if err != nil {
		return err
	}
	defer peerGate.Close()
	clientGate, err := newGate(ctx, e.cfg.Listen.ClientAddr, config.ClientTLSInfo)
	if err != nil {
		return err
	}
	defer clientGate.Close()
	etcd, err := embed.StartEtcd(config)
	e.entering.Store(false)
	if err != nil {
		if !strings.Contains(err.Error(), "listen tcp") {
			e.discard()
		}
		return err
	}
	go peerGate.serve(etcd.Peers[0].Addr())
	go clientGate.serve(etcd.Clients[0].Addr())
	e.etcd.Store(etcd)
	defer func() {
		e.etcd.Store(nil)
		etcd.Server.HardStop() // Close would first wait for the watches of every client
		etcd.Close()
	}()
	if err := e.mark(usableMarker, []byte(e.cfg.Self.PeerAddr)); err != nil {
		return err
	}
	return e.tend(ctx, etcd)
}

func (e *Embedded) checkRoom() error {
	if err := os.MkdirAll(e.cfg.Dir, 0o700); err != nil {
		return err
	}
	free, err := freeSpace(e.cfg.Dir)
	if err == nil && free < roomNeeded {
		return errors.New("the disk is full")
	}
	return err
}

// census is what the members hold, as far as their agents answer.
type census struct {
	members              []Peer // without the removed ones and those that have left etcd, which the configuration may still list
	data, joined, silent []string
	states, leaders      []State
}

func (c census) mostHaveLostData() bool {
	return c.silent == nil && len(c.data) < cluster.Majority(len(c.members))
}

// survey also remembers the newest record that any member has.
func (e *Embedded) survey(ctx context.Context) (c census) {
	holdings, seats, peers := map[Peer]Holding{}, e.seats(), slices.Clone(e.cfg.Peers)
	for _, name := range seats {
		if !slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Name == name }) {
			peers = append(peers, Peer{Name: name})
		}
	}
	for _, peer := range peers {
		holding, err := e.Holding(), error(nil)
		if peer != e.cfg.Self {
			asking, cancel := context.WithTimeout(ctx, time.Second)
			holding, err = e.cfg.Ask(asking, peer.Name)
			cancel()
		}
		if err == nil {
			holdings[peer] = holding
			e.store.Remember(holding.Record)
		}
	}
	removed := e.store.Remember(cluster.Record{}).Removed
	c.members = slices.DeleteFunc(peers, func(peer Peer) bool {
		// One that no longer embeds etcd is a member without data for as long as it has a seat.
		if holdings[peer].Absent && slices.Contains(seats, peer.Name) {
			return slices.Contains(removed, peer.Name)
		}
		return holdings[peer].Absent || peer.PeerAddr == "" || slices.Contains(removed, peer.Name)
	})
	for _, peer := range c.members {
		holding, answered := holdings[peer]
		if !answered {
			c.silent = append(c.silent, peer.Name)
			continue
		}
		c.states = append(c.states, holding.State)
		if holding.Leads {
			c.leaders = append(c.leaders, holding.State)
		}
		if holding.Data {
			c.data = append(c.data, peer.Name)
		}
		if holding.Joined {
			c.joined = append(c.joined, peer.Name)
		}
	}
	return c
}

// enter gives a member without data its place: in a new cluster if every member
// says that it has none, and otherwise in the existing one, under a new identity.
func (e *Embedded) enter(ctx context.Context, config *embed.Config) error {
	c := e.survey(ctx)
	if !slices.Contains(c.members, e.cfg.Self) {
		return errRemoved
	}
	if c.joined == nil && c.silent != nil {
		return fmt.Errorf("waiting for %s", strings.Join(c.silent, ", "))
	}
	if !e.takeTurn(ctx, c.silent) {
		return errors.New("waiting for its turn to start")
	}
	if c.joined != nil {
		return e.join(ctx, config)
	}
	var initial []string
	for _, peer := range c.members {
		initial = append(initial, peer.Name+"="+address(peer.PeerAddr))
	}
	config.InitialCluster = strings.Join(initial, ",")
	return nil
}

// takeTurn lets one member enter at a time. While etcd starts without data it
// questions the others, and takes connections that it does not answer yet. Two
// that do so together wait for each other, for fifteen seconds or more.
func (e *Embedded) takeTurn(ctx context.Context, silent []string) bool {
	e.entering.Store(true)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return !slices.ContainsFunc(e.cfg.Peers, func(peer Peer) bool {
		if peer == e.cfg.Self || slices.Contains(silent, peer.Name) {
			return false
		}
		holding, _ := e.cfg.Ask(ctx, peer.Name) // one that does not answer is not entering
		return holding.Entering
	})
}

func (e *Embedded) join(ctx context.Context, config *embed.Config) error {
	// Once most members stay out of such an etcd, it is founded again.
	if _, err := e.store.Read(ctx); errors.Is(err, errRival) {
		return errRival
	}
	self := address(e.cfg.Self.PeerAddr)
	list, err := hedge(ctx, e.store, func(ctx context.Context, c *clientv3.Client) (*clientv3.MemberListResponse, error) {
		return c.MemberList(ctx)
	})
	if err != nil {
		return errors.New("waiting for a majority of etcd's members")
	}
	members := list.Members
	i := slices.IndexFunc(members, func(m *etcdserverpb.Member) bool {
		return m.Name == e.cfg.Self.Name || slices.Contains(m.PeerURLs, self)
	})
	// A member that has never announced its client address has not run yet.
	if i < 0 || len(members[i].ClientURLs) > 0 || !slices.Contains(members[i].PeerURLs, self) {
		if members, err = e.reenter(ctx, members, i); err != nil {
			return err
		}
	}
	var initial []string
	for _, m := range members {
		name := fmt.Sprintf("%x", m.ID)
		if slices.Contains(m.PeerURLs, self) {
			name = e.cfg.Self.Name
		}
		initial = append(initial, name+"="+m.PeerURLs[0])
	}
	config.InitialCluster, config.ClusterState = strings.Join(initial, ","), embed.ClusterStateFlagExisting
	return nil
}

// reenter replaces members[old], or just adds this member if old is negative.
func (e *Embedded) reenter(ctx context.Context, members []*etcdserverpb.Member, old int) ([]*etcdserverpb.Member, error) {
	e.cfg.Log.Info("joining etcd as a new member")
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	client, err := e.store.endpoints[e.store.preferred.Load()].connect(ctx)
	if err != nil {
		return nil, err
	}
	// A newcomer gets its vote once it has caught up: it may not be reachable at all.
	add := client.MemberAddAsLearner
	if old >= 0 {
		add = client.MemberAdd
		if _, err := client.MemberRemove(ctx, members[old].ID); err != nil {
			return nil, err
		}
	}
	added, err := add(ctx, []string{address(e.cfg.Self.PeerAddr)})
	if err != nil {
		return nil, err
	}
	return added.Members, nil
}

func (e *Embedded) tend(ctx context.Context, etcd *embed.Etcd) error {
	server, ready, led := etcd.Server, etcd.Server.ReadyNotify(), time.Now()
	var found agreement
	defer e.applied.Store(State{})
	for turn := 0; ; turn++ {
		changed, rest := server.LeaderChangedNotify(), tendInterval
		if leader := server.Leader(); leader != 0 && leader != server.MemberID() {
			rest = leaderlessPatience / 4 // a follower has no chores
		}
		select {
		case <-ctx.Done():
			e.Yield()
			return nil
		case <-server.StopNotify():
			return e.expelled()
		case err := <-etcd.Err():
			select {
			case <-server.StoppingNotify():
				return e.expelled()
			default:
				return err
			}
		case <-ready:
			ready = nil
			if err := e.mark(joinedMarker, nil); err != nil {
				return err
			}
		case <-changed:
		case <-time.After(rest):
		}
		own := e.state(ctx, server)
		e.applied.Store(own)
		switch {
		case e.alone.Load():
			return errors.New("it starts again without the other member")
		case e.diverged(ctx, own, &found):
			e.discard()
			return errDiverged
		case turn%10 == 0 && e.stored(ctx, server, true).Rivals(e.store.Remember(cluster.Record{})):
			e.discard()
			return errRival
		case server.Leader() == server.MemberID():
			led = time.Now()
			if turn%10 == 0 && e.outgrown(ctx, server) {
				e.discard()
				return errOutgrown
			}
			if !e.leaderChores(ctx, etcd, turn) {
				e.discard()
				return errRemoved
			}
		case server.Leader() != 0:
			led = time.Now()
		case time.Since(led) > leaderlessPatience:
			led = time.Now()
			if e.survey(ctx).mostHaveLostData() {
				e.discard()
				return errors.New("most members have lost their data, so etcd is founded again from the agents' copies of the record")
			}
		}
	}
}

func (e *Embedded) outgrown(ctx context.Context, server *etcdserver.EtcdServer) bool {
	known := e.store.Remember(cluster.Record{})
	return e.store.isOutgrown(e.store.regions.Own, e.stored(ctx, server, false), known)
}

// stored asks this very member, which the store need not be using. The record is zero if that cannot say.
func (e *Embedded) stored(ctx context.Context, server *etcdserver.EtcdServer, mayBeOld bool) cluster.Record {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	got, err := read(ctx, server, &etcdserverpb.RangeRequest{Key: []byte(e.store.key), Serializable: mayBeOld})
	if err != nil || len(got.Kvs) == 0 {
		return cluster.Record{}
	}
	stored, _ := decode(got.Kvs[0].Value) // Update reports what is wrong with it
	return stored
}

// expelled explains an etcd that has stopped by itself, as one does whose identity has been replaced.
func (e *Embedded) expelled() error {
	e.discard()
	return errors.New("the other members no longer know this one")
}

// Works reports whether this member is part of an etcd that has a leader.
func (e *Embedded) Works() bool {
	etcd := e.etcd.Load()
	if etcd == nil {
		return false
	}
	self := etcd.Server.Cluster().Member(etcd.Server.MemberID())
	return etcd.Server.Leader() != 0 && self != nil && !self.IsLearner
}

// leaderChores drops the members that have left the cluster, and moves the
// leadership off the primary's host, so that a failover never waits for an election.
// It returns false if every member has left, as when a new etcd has been given their former cluster's record.
func (e *Embedded) leaderChores(ctx context.Context, etcd *embed.Etcd, turn int) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*electionMs*time.Millisecond)
	defer cancel()
	server, removed, wanted := etcd.Server, e.store.Remember(cluster.Record{}).Removed, e.cfg.Heirs()
	fillLog(ctx, server)
	var heirs []uint64
	var staying, voterStays bool
	members := server.Cluster().Members()
	for _, m := range members {
		if !slices.Contains(removed, m.Name) {
			staying, voterStays = true, voterStays || !m.IsLearner
		}
	}
	for _, m := range members {
		if slices.Contains(removed, m.Name) {
			if voterStays { // Raft ends the process if none is left
				_, _ = server.RemoveMember(ctx, uint64(m.ID)) // tried again at the next turn
			}
		} else if m.IsLearner {
			_, _ = server.PromoteMember(ctx, uint64(m.ID)) // refused until it has caught up
		} else if slices.Contains(wanted, m.Name) && len(m.ClientURLs) > 0 {
			heirs = append(heirs, uint64(m.ID))
		}
	}
	if len(heirs) > 0 {
		_ = server.MoveLeader(ctx, uint64(server.MemberID()), heirs[turn%len(heirs)]) // likewise
	}
	return staying
}

// Leads reports whether this member is etcd's leader.
func (e *Embedded) Leads() bool {
	etcd := e.etcd.Load()
	return etcd != nil && etcd.Server.Leader() == etcd.Server.MemberID()
}

// Yield briefly tries to pass the leadership on, before this member stops.
func (e *Embedded) Yield() {
	if etcd := e.etcd.Load(); etcd != nil {
		go func() { _ = etcd.Server.TryTransferLeadershipOnShutdown() }() // an election follows otherwise
		for waited := 0; waited < electionMs && e.Leads() && len(e.cfg.Peers) > 1; waited += tickMs {
			time.Sleep(tickMs * time.Millisecond)
		}
	}
}

func (e *Embedded) config() *embed.Config {
	urls := func(addr string) []url.URL { return []url.URL{{Scheme: "https", Host: addr}} }
	tls := transport.TLSInfo{
		CertFile: e.cfg.CertFile, KeyFile: e.cfg.KeyFile, TrustedCAFile: e.cfg.CertFile,
		ClientCertAuth: true, ServerName: e.cfg.ServerName, SkipClientSANVerify: true,
	}
	c := embed.NewConfig()
	c.Name, c.Dir, c.InitialCluster = e.cfg.Self.Name, e.cfg.Dir, e.cfg.Self.Name+"="+address(e.cfg.Self.PeerAddr)
	c.ListenPeerUrls, c.AdvertisePeerUrls = urls(innerAddr), urls(e.cfg.Self.PeerAddr)
	c.ListenClientUrls, c.AdvertiseClientUrls = urls(innerAddr), urls(e.cfg.Self.ClientAddr)
	c.PeerTLSInfo, c.ClientTLSInfo, c.EnableGRPCGateway = tls, tls, false
	c.TickMs, c.ElectionMs = tickMs, electionMs
	c.MaxLearners = maxLearners
	c.StrictReconfigCheck = false // it would keep a member with a lost disk out for seconds
	c.AutoCompactionMode, c.AutoCompactionRetention = "revision", "1000"
	c.SnapshotCount, c.SnapshotCatchUpEntries = 1000, 500
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.New(
		zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "msg"}), zapcore.AddSync(debugWriter{e.cfg.Log}), zap.WarnLevel),
		zap.WithPanicHook(e), zap.WithFatalHook(e)))
	return c
}

// OnWrite is called where etcd would end the process, as it does when its log
// is shorter than the leader remembers, or its disk is full.
func (e *Embedded) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	e.discard()
	e.broken <- entry.Message
	select {} // etcd must not go on from here
}

// debugWriter keeps etcd's complaints about dead peers out of an ordinary log.
type debugWriter struct{ log *slog.Logger }

func (w debugWriter) Write(line []byte) (int, error) {
	w.log.Debug("etcd: " + strings.TrimSpace(string(line)))
	return len(line), nil
}

func address(hostPort string) string { return "https://" + hostPort }

func freeSpace(dir string) (uint64, error) {
	var stat syscall.Statfs_t
	err := syscall.Statfs(dir, &stat)
	return stat.Bavail * uint64(stat.Bsize), err
}
