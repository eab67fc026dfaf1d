// Package cluster holds the rules of epochs, quorums, leases, promotion and
// rejoining. It has no sockets, files or clocks: a driver feeds a Node with
// events and the time, and carries out the Output that it returns.
package cluster

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// LSN is a place in the write-ahead log. It means nothing without an epoch.
type LSN uint64

// String formats the position as PostgreSQL does.
func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint64(l)>>32, uint32(l)) }

// ParseLSN is the inverse of LSN.String.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("log position %q: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

// Position is the end of a log: the epoch in which its last record was
// written, and where that record ends.
type Position struct {
	Epoch uint64
	LSN   LSN
}

// Compare orders logs by how much of the surviving history they can hold.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.LSN, other.LSN))
}

func (p Position) String() string { return fmt.Sprintf("%d:%s", p.Epoch, p.LSN) }

// Fork is the place where an epoch's records begin.
type Fork struct {
	Epoch uint64
	Start LSN
}

// History lists the epochs that a log passes through, oldest first. The first
// starts at zero. Epoch numbers rise, and may skip.
type History []Fork

// ParseHistory reads the text of PostgreSQL's history file for a timeline.
func ParseHistory(text []byte, timeline uint64) (History, error) {
	var history History
	var start LSN
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		parent, err := strconv.ParseUint(fields[0], 10, 32)
		if err != nil {
			return nil, err
		}
		history = append(history, Fork{Epoch: parent, Start: start})
		if start, err = ParseLSN(fields[1]); err != nil {
			return nil, err
		}
	}
	return append(history, Fork{Epoch: timeline, Start: start}), nil
}

// Contains reports whether a log that ends at p is a prefix of this history,
// so that its owner can follow without being rewound.
func (h History) Contains(p Position) bool {
	for i, fork := range h {
		if fork.Epoch == p.Epoch {
			return i == len(h)-1 || p.LSN <= h[i+1].Start
		}
	}
	return false
}

// shares bounds how much of this history a log has that ends at p. Both are zero if nothing is known.
func (h History) shares(p Position) (least, most LSN) {
	for i, fork := range h {
		switch {
		case fork.Epoch > p.Epoch:
			return 0, fork.Start
		case fork.Epoch == p.Epoch && i+1 < len(h):
			p.LSN = min(p.LSN, h[i+1].Start)
			fallthrough
		case fork.Epoch == p.Epoch:
			return p.LSN, p.LSN
		}
	}
	return 0, 0
}

// Quorum says when a commit is safe: once Need of the Standbys have flushed
// it. Need is zero only in a cluster of one.
type Quorum struct {
	Standbys []string
	Need     int
}

// Upstream is a primary as its standbys need to know it.
type Upstream struct {
	Name    string
	SQLAddr string
	Epoch   uint64
	History History // ends with Epoch
	// SuccessorAddr is for a rebuild, which spares that standby's server if another will do.
	SuccessorAddr string `json:"-"`
	// Distant are the servers that a rebuild does not read from, since this primary is nearer.
	Distant []string `json:"-"`
	// Keep is for a rebuild too: the old database must outlast it, unless the new one becomes whole.
	// With IfRoom that only spares the cluster a wait, since a majority without this node has every commit.
	Keep, IfRoom bool `json:"-"`
	// Direct has a rebuild read from this primary, since no standby may have all that the node has acknowledged.
	// So does a comparison, which may then also have the primary write out its buffers.
	Direct bool `json:"-"`
}

// Settled describes a standby that is detached and has replayed all it holds.
type Settled struct {
	Position Position
	// System identifies the database: it is chosen at creation and shared by
	// every copy.
	System    string
	Overrides Overrides `json:",omitzero"`
	// Undelayed says of a server that takes no connections that it has not been told to replay late.
	Undelayed bool `json:",omitempty"`
	// Adopted says that the database has been brought along for a new cluster, and has not been promoted since.
	Adopted bool `json:",omitempty"`
	// Trial is what Record.Trial becomes if a cluster is founded on this database.
	Trial bool `json:",omitempty"`
	// Ahead is the newest change in its tables, if the log has lost that with an old disk.
	Ahead LSN `json:",omitempty"`
	// Torn is set if that is certain, and tells the operator what to do. Its tables have part of a lost transaction, so it never wins.
	Torn string `json:",omitempty"`
	// Unchecked says that it has crashed as a primary, and that its files have not been compared with a peer's since.
	Unchecked bool `json:",omitempty"`
	// LogWhole says that its log is known not to be old all the same. What else a crash leaves harms no winner.
	LogWhole bool `json:",omitempty"`
	// Untouched says that this agent process has stopped it, and found the log unchanged at the next start.
	Untouched bool `json:"-"`
	// SortsOtherwise says that its Collations are not those by which the indexes were built.
	SortsOtherwise bool `json:",omitempty"`
	// LacksSlots says that it has no copy of a logical slot that should follow the primary.
	LacksSlots bool `json:",omitempty"`
	Slots      int  `json:",omitempty"` // how many of those it has
}

// mayLackLog is true of a server whose files may have changes that its log has lost.
func (s Settled) mayLackLog() bool { return s.Unchecked && !s.LogWhole }

// reach is how far a history must go for the server to follow it as it is.
func (s Settled) reach() Position { return Position{s.Position.Epoch, max(s.Position.LSN, s.Ahead)} }

// Overrides is a primary's own changes of settings, as a node last had them. The log does not carry
// them, so any voter may have the newest. The election finds those, and the winner takes them over.
type Overrides struct {
	Epoch, Serial uint64
	Text          string // for the engine
	Refused       bool   `json:",omitempty"` // the node's own server does not have them all
}

// Compare orders them by age.
func (o Overrides) Compare(other Overrides) int {
	return cmp.Or(cmp.Compare(o.Epoch, other.Epoch), cmp.Compare(o.Serial, other.Serial))
}

// Found is what lies in a data directory, and what runs on it.
type Found struct {
	HasData bool // false also after an Init or a Rebuild that did not finish
	Remains bool // there is no database to start, but its files may hold commits
	// Instance identifies the running server and differs after any restart.
	// It is empty if none runs.
	Instance string
	Primary  bool // the running server is not a standby
}

// Status is a running server's progress.
type Status struct {
	// Flushed is the end of the durable log. On a standby it is only an estimate
	// unless Streaming, and its epoch is the one being received.
	Flushed   Position
	Replayed  LSN  // standby only
	Streaming bool // a standby is connected to its upstream
	Oldest    LSN  // primary only: a standby whose log ends before this cannot catch up
	Flushing  bool // primary only: log beyond Flushed is waiting for the disk
	Stirring  bool // it is getting on with a large record, which Flushed does not show
	Delayed   bool // standby only: it has been told to replay late
	Waiting   bool // standby only: it does not stream, and has log whose time has not come
	Locked    bool // standby only: a read may wait there for a transaction that died with an earlier primary
	Syncing   bool // primary only: a process is in a write or a sync of the log, and Flushed has not moved since the last Status
	// Busy says that the log waits for a processor, a checkpoint or a disk that has much to do. See Snapshot.WantsCauses.
	Busy bool
	// Stolen is the percentage of the CPU time that the host has lately wanted, and its hypervisor has given to others.
	Stolen int
	// Unwritten is how long a trial write to the tables' disks has been under way.
	Unwritten time.Duration
	// Senders is how far each standby that streams from a primary has flushed. It speaks for those that take no connections.
	Senders map[string]LSN `json:",omitempty"`

	// The rules only carry the rest from one engine to another.

	Archived Position  // primary only: see Heartbeat.Archived
	Archive  Archive   // primary only
	Bulletin *Bulletin // primary only
	Settings Settings  // standby only
	Slots    Slots     // standby only
	Warning  string
}

// Archive is what a primary's engine knows of the archive, beside how far it has come. An earlier release leaves it zero.
type Archive struct {
	Owed bool   `json:",omitempty"` // the cluster has or has had one
	None bool   `json:",omitempty"` // it never has, as far as the primary knows
	Hole string `json:",omitempty"` // the last file that it lacks for good
}

// Bulletin is what a primary's engine has to tell its standbys' of its settings.
type Bulletin struct {
	ID   string // differs whenever Body does
	Body []byte
}

// Settings is how a standby's settings stand. It is zero for an engine that has none.
type Settings struct {
	Digest string `json:",omitempty"` // of those in force that bear on answers
	Knows  string `json:",omitempty"` // the last Bulletin that it has acted on
	Differ bool   `json:",omitempty"` // from that one's
	// Refused lists, with spaces, the settings that its server would not store. Heard then stands in for Knows.
	Refused, Heard string `json:",omitempty"`

	Collations Collations `json:",omitzero"`
}
