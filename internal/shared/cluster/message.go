package cluster

import "time"

// Message goes from one node to another. It may be lost, delayed, repeated or
// overtaken. At most one of the pointers is set.
type Message struct {
	From, To string
	Promised uint64 // the sender refuses every lower epoch
	// Released is the newest opened epoch whose server is known to be gone, so
	// that nobody need wait for its lease.
	Released uint64
	Founding uint64 `json:",omitempty"` // of the sender's record, once an epoch has opened
	System   string `json:",omitempty"` // likewise
	Voter    bool   `json:",omitempty"` // by that record
	Takeover uint64 `json:",omitempty"` // the Floor of its latest

	Heartbeat *Heartbeat `json:",omitempty"`
	Ack       *Ack       `json:",omitempty"`
	Poll      *Poll      `json:",omitempty"`
	Opinion   *Opinion   `json:",omitempty"`
	Call      *Call      `json:",omitempty"`
	Vote      *Vote      `json:",omitempty"`
	Appoint   *Appoint   `json:",omitempty"`
}

// Stamp is a moment on its sender's clock. A reply echoes it, so that a node
// only ever compares times that it took itself.
type Stamp struct {
	Boot uint64
	At   time.Duration
}

// Heartbeat is the primary's request for a lease.
type Heartbeat struct {
	Stamp    Stamp
	Upstream Upstream // without a History until the server has been promoted
	Fork     LSN      `json:",omitempty"` // until then: where its epoch will begin
	System   string
	Open     bool
	// Starved says that the primary has had no lease for a while. Its standbys
	// then replace it as if it were silent: it may be unable to hear them.
	Starved bool
	// Restarts says that the silence after this may last for RestartGrace.
	Restarts bool `json:",omitempty"`
	// Stall says why commits have stood still for a while or been slow, and asks the standbys
	// whether they are Fit. With Replace, those that are should take over.
	Stall   string `json:",omitempty"`
	Replace bool   `json:",omitempty"`
	Lags    bool   `json:",omitempty"` // the standby has not flushed what it was sent, and should test its disk
	// Lapsed is how long the primary has lately been cut off from its quorum. That counts towards its next silence.
	Lapsed time.Duration `json:",omitempty"`
	// Leave is the Plea that has been granted. Discard lets a standby that cannot follow
	// be rebuilt without that, because the epoch cannot open without it. See Upstream.Keep.
	Leave   uint64 `json:",omitempty"`
	Discard bool
	Streams bool   `json:",omitempty"` // see Status.Senders
	Oldest  LSN    // see Status.Oldest
	Trust   uint64 // the Ack.Run that has caught up, if any
	// Archived is owed to the archive no longer: the log before it, and the histories up to its epoch.
	Archived Position  `json:",omitzero"`
	Archive  Archive   `json:",omitzero"`
	Bulletin *Bulletin `json:",omitempty"` // until the standby knows it

	Successor string `json:",omitempty"` // the standby that should be the next primary

	Written Written `json:",omitzero"` // only to a far node
}

// Ack answers a Heartbeat.
type Ack struct {
	Stamp Stamp
	Grant time.Duration // from Stamp; zero if the heartbeat's epoch is refused
	Report
}

// Report is a node's own account of its server.
type Report struct {
	Role       string // a word for operators
	Problem    string `json:",omitempty"`
	Warning    string `json:",omitempty"` // from the driver; the rules ignore it
	Following  uint64 // the epoch whose primary the server was told to follow
	Run        uint64 // differs whenever the server's log may have changed under it
	Trusted    bool
	Ballot     *Ballot `json:",omitempty"` // what its vote would be
	Diverged   bool    // it keeps a log that is off the primary's history
	Rebuilding bool
	Slots      Slots `json:",omitzero"`
	Streaming  bool
	Flushed    Position // valid while Streaming
	Replayed   LSN
	Delayed    bool   `json:",omitempty"` // see Status.Delayed
	Locked     bool   `json:",omitempty"` // see Status.Locked
	Stirring   bool   `json:",omitempty"` // see Status.Stirring
	Jammed     bool   `json:",omitempty"` // as in a Vote
	Fit        bool   `json:",omitempty"` // it could take over from a stalled primary
	Promotable bool   `json:",omitempty"` // for operators, like the next
	Obstacle   string `json:",omitempty"` // why it is not

	Quick    time.Duration `json:",omitempty"` // if Fit and streaming: the longest that its own disk or receiver has lately taken
	SlowDisk bool          `json:",omitempty"` // and has been for a while
	Stolen   int           `json:",omitempty"` // see Status.Stolen

	Settings Settings      `json:",omitzero"`
	Uptime   time.Duration `json:",omitempty"` // since it caught up

	Reaches LSN  `json:",omitempty"` // how far it has flushed the primary's history, if it can tell
	Empty   bool `json:",omitempty"` // it has no database, or is being rebuilt
	Closed  bool `json:",omitempty"` // it follows, and takes no connections
	Plea    Plea `json:",omitzero"`

	Host string `json:",omitempty"` // see Config.Host

	// Complete is the latest Written.By whose position a far node has flushed.
	Complete time.Time `json:",omitzero"`
	Opened   uint64    `json:",omitempty"` // the Epoch of a far node's record
}

// Poll asks whether the primary should be replaced. It binds nobody, and keeps
// a node that is merely cut off from disturbing the rest.
type Poll struct {
	Stamp  Stamp
	Reason string
	Prefer string `json:",omitempty"` // the successor that a switchover asks for
	Recall bool   `json:",omitempty"` // it asks only what the receiver has promised, and for its record
}

// Opinion answers a Poll.
type Opinion struct {
	Stamp Stamp
	Agree bool
	Ballot
	Adopt bool `json:",omitempty"` // see Config.Adopt
	// Least is the last EpochTaken of the sender's.
	Least uint64 `json:",omitempty"`

	// These answer a Recall.
	Record *Record `json:",omitempty"`
	Unsure bool    `json:",omitempty"` // the sender is still recalling too
}

// Call asks for a Vote in the epoch that the sender has claimed.
type Call struct {
	Fetch *Fetch `json:",omitempty"`
}

// Vote says that the sender has detached and refuses every epoch below the
// message's Promised. With Standing Absent, it only says that it is working on it.
type Vote struct {
	Ballot
	Settled   // zero if the node votes without a log
	Run       uint64
	LeaseLeft time.Duration // of any lease that the sender has granted
	Odd       bool          `json:",omitempty"` // it is delayed, or its settings are not the primary's
	Jammed    bool          `json:",omitempty"` // a disk with its tables has stalled, so its promotion would hang
	SlowDisk  bool          `json:",omitempty"` // its promotion would take seconds
	Uptime    time.Duration `json:",omitempty"` // as in a Report
}

// Appoint tells the winner to become the primary of the message's Promised.
type Appoint struct {
	Run       uint64 // from its vote, which is void if the server has changed since
	LeaseLeft time.Duration
	Record    Record // as it was claimed
	Reason    string
	Elapsed   time.Duration // since the decision to replace the primary
	Overrides Overrides     `json:",omitzero"` // the newest that a voter has
}
