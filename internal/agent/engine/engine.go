// Package engine is the contract between the agent and a database server.
package engine

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"holdfast/internal/shared/cluster"
)

// Names that every engine creates at Init.
const (
	Database  = "app"            // the database that applications use
	Superuser = "postgres"       // the operator's role
	AgentRole = "holdfast_agent" // a superuser for the agent and for replication
)

// Options is what an engine needs to run one server.
type Options struct {
	Name    string // the node; a standby acknowledges commits under this name
	Dir     string // the agent's own directory, for logs and generated files
	DataDir string
	Listen  string // host:port that the server listens on

	AgentPassword     string // of AgentRole; the same on every node
	SuperuserPassword string // of Superuser, set at Init; empty leaves it without one

	MaxConnections    int               // that the proxies may open; the engine adds a reserve
	Settings          map[string]string // the user's server settings
	BinDir            string            // PostgreSQL's programs
	RunAs             string            // the system user for PostgreSQL when the agent is root
	ProxiesCert       string            // as PEM
	HBA               []string          // lines that go before the generated pg_hba.conf rules
	ProxyRules        string            // the path of proxy.hba_file, if this host's file names one
	Adopt             bool              // take over a data directory that Holdfast did not create
	ForReports        bool              // long queries may hold up its replay, and must not hold up the primary's vacuum
	CertFile, KeyFile string            // the cluster's identity, for the server's TLS

	Log *slog.Logger
	// Record waits until the cluster's record is known for certain.
	Record func(context.Context) (cluster.Record, error)
	// LastRecord is the record as far as it is known.
	LastRecord func() cluster.Record
	// Members names the cluster's nodes, or none while they are not known. Only Status calls it.
	Members func() []string
	// Peers is the addresses of the other members' servers, in the order of their names.
	Peers func() []string
	// SharesFiles is cluster.Snapshot.SharesFiles.
	SharesFiles func() bool
	// WantsCauses is cluster.Snapshot.WantsCauses.
	WantsCauses func() bool
	// Leader is cluster.Snapshot.Leader.
	Leader func() *cluster.Heartbeat
	// Carry waits until the primary's settings, with a change that is proposed, would survive any failover.
	Carry func(context.Context, Proposal) error
	// Streams is called each time that Status finds a standby streaming. It does not block, and may be nil.
	Streams func()
	// Terminated is called for each reader that the engine ends to let replay finish. It may be nil.
	Terminated func(database string, pid uint32)
	// EndOnStandby runs end, by which the engine terminates a standby's sessions and waits until they have gone. It may be nil.
	EndOnStandby func(ctx context.Context, end func())
	// Changed asks, from any goroutine, for a call of Status ahead of its time. It does not block.
	Changed func()
	// Exited is called, from any goroutine, when the server ends other than by
	// the engine's own doing. It does not block. The agent then calls Stop.
	Exited func()
}

// Proposal is an ALTER SYSTEM that has yet to take effect.
type Proposal struct {
	Settings []string // that get a new value
	NeedsAll bool     // a voter that is away might refuse one of them
}

// ErrRefusedSetting is in an error of Options.Carry.
var ErrRefusedSetting = errors.New("refuses the value of")

// Quitter is an Engine with a tidier way to stop, for when the agent ends and
// no failover waits. It must make no waiting commit visible either.
type Quitter interface {
	Quit(ctx context.Context) error
}

// Archiver is an Engine whose primary may archive its log, a segment at a time.
type Archiver interface {
	// ArchiveLog returns once the archive has all that a primary has logged so far, or at once if the server archives nothing.
	// With last, no op is running, and the server acknowledges no more commits. Otherwise it may run beside any other method.
	// With last, any other server may be stopped, and fails if it has commits that no primary is left to archive.
	ArchiveLog(ctx context.Context, last bool) error
}

// Patient is an Engine whose standby can keep a delay of its replay.
type Patient interface {
	// AwaitReplay is Settle for a standby that no promotion waits for. It leaves a delay,
	// a pause and queries alone, however long they take.
	AwaitReplay(ctx context.Context) (cluster.Settled, error)
}

// Fetcher is an Engine whose standby can take log from another.
type Fetcher interface {
	// Fetch has a settled standby stream from the one at addr, and returns once it holds the log up to there.
	// No quorum may count what it acknowledges. Settle follows, whatever the outcome.
	Fetch(ctx context.Context, addr string, until cluster.LSN) error
}

// Surveyor is an Engine that can tell a diverged log without replaying it.
type Surveyor interface {
	// Diverged is true only of a stopped copy of that database whose log is no prefix of the history, or whose pages are from beyond the fork.
	Diverged(ctx context.Context, system string, history cluster.History) bool
}

// Comparer is an Engine whose primary can crash with files that its log does not account for.
type Comparer interface {
	// Unchecked follows Settle. It is true from such a crash until Compare, Rebuild or Promote has ended the doubt.
	Unchecked() bool
	// LogIsWhole says of such a server that its log cannot have come back old, as after a planned stop.
	LogIsWhole() bool
	// Compare says how the files of such a server differ from a peer's, for a Rebuild to put right. It changes none of them.
	// The server is stopped or settled, and its log is a prefix of the history. Only a settled one can turn out sound.
	Compare(ctx context.Context, upstream cluster.Upstream) (difference string, err error)
}

// Rehearser is an Engine whose standby may be unfit for a promotion while all else works.
type Rehearser interface {
	// Rehearse tries what a promotion needs, as far as that is harmless. Its error is for operators.
	// It has one caller, and may run beside any other method.
	Rehearse(ctx context.Context) error
}

// Heir is an Engine whose primary has settings that its log does not carry.
type Heir interface {
	// Overrides follows Settle, and gives the newest that this node has told any primary that it has.
	Overrides() cluster.Overrides
	// Inherit comes before Promote, which puts them in force unless this node's are as new.
	Inherit(cluster.Overrides)
}

// SlotCarrier is an Engine whose standbys keep copies of the primary's logical slots.
type SlotCarrier interface {
	// ListSlots returns what the copies of a standby must cover. It may run beside any other method.
	ListSlots(ctx context.Context) (cluster.Slots, error)
}

// Braker is an Engine whose primary can write faster than its standbys replay.
type Braker interface {
	// Brake delays each flush of the primary's log by that much, until the next
	// call or SetQuorum. The quorum is the one in force. It logs its own failure.
	Brake(quorum cluster.Quorum, delay time.Duration)
}

// Expecter is an Engine that can do some of Follow's work sooner.
type Expecter interface {
	// Expect tells a settled standby where an epoch will begin, if that is promoted. The standby stays settled.
	Expect(epoch uint64, fork cluster.LSN)
}

// Engine runs one database server. The agent calls one method at a time, and
// cancels the context when it has changed its mind. Only Status, Barrier and
// LogDir may be called while another call runs.
//
// The server must outlive the agent, and must never become a primary, or
// follow one, unless it is told to.
type Engine interface {
	// Inspect looks at the data directory and takes charge of a server that an
	// earlier agent left running. If it reports no Instance, every process of
	// an earlier server is gone.
	Inspect(ctx context.Context) (cluster.Found, error)

	// Init creates a new database in epoch 1 and leaves it stopped.
	Init(ctx context.Context) error

	// Start starts the server as a standby that follows nobody, whatever it was
	// before, and returns once it answers queries. After three failures the node
	// asks for leave to rebuild, unless the error wraps cluster.ErrNotTheData.
	Start(ctx context.Context) error

	// Instance is Found.Instance for the server that runs now.
	Instance() string

	// Stop ends the server as a crash would, so that no commit that waits for
	// standbys becomes visible. It returns once none of its processes can run
	// again, and succeeds if there are none.
	Stop(ctx context.Context) error

	// Settle detaches a standby, so that it acknowledges nothing more, ends
	// whatever holds replay back, and returns once all of its log is replayed.
	Settle(ctx context.Context) (cluster.Settled, error)

	// Promote makes a settled standby the primary of epoch. The quorum is in
	// force before the first commit. It writes a first record in that epoch, so
	// that Status.Flushed lies beyond the fork, and does not wait for standbys.
	Promote(ctx context.Context, epoch uint64, quorum cluster.Quorum) (cluster.History, error)

	// SetQuorum changes a primary's quorum. Commits that are acknowledged after
	// it returns have met the new one.
	SetQuorum(ctx context.Context, quorum cluster.Quorum) error

	// Barrier commits a record on the primary and waits for the quorum.
	// Cancelling it abandons the wait without signalling the backend.
	Barrier(ctx context.Context) error

	// Follow makes a settled standby, whose log is a prefix of the upstream's
	// history, stream from it and acknowledge. It need not wait for the
	// connection, and the server reconnects by itself. Its acknowledgements must
	// count only in upstream.Epoch, whatever runs at that address later.
	Follow(ctx context.Context, upstream cluster.Upstream) error

	// Rebuild replaces whatever is in the data directory (nothing, a diverged
	// log, or one too old to catch up) by a prefix of the upstream's history.
	// The server may be running when it is called, and runs as a standby when it
	// returns. It acknowledges nothing meanwhile. The agent settles it next.
	// With upstream.Keep, Inspect finds the old database after an interruption.
	Rebuild(ctx context.Context, upstream cluster.Upstream) error

	// Status is polled about twenty times a second while the server runs. A
	// primary whose Status gives no answer for the failure timeout is replaced;
	// an error that wraps a *pgconn.PgError counts as an answer.
	Status(ctx context.Context) (cluster.Status, error)

	// LogDir is a directory on the disk that holds the write-ahead log.
	LogDir() string

	// Close releases the engine's connections and leaves the server running.
	Close()
}
