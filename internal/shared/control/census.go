package control

import (
	"encoding/json"
	"time"

	"holdfast/internal/shared/probe"
)

// Only its proxy knows a session. So a proxy that needs to know of all sessions, or to
// signal one, has the primary's agent put a Question to every proxy, itself included.

// Question says what proxies are to tell, or do.
type Question struct {
	// Node asks for the owners of the backends on that node.
	Node string `json:",omitempty"`
	// From and To ask for the PIDs between them, both included.
	From, To uint32 `json:",omitempty"`
	// Claimant asks whether a proxy of another name numbers its sessions from From.
	Claimant string `json:",omitempty"`
	// Activity asks what each session is doing, and ASCII that its text be made so.
	Activity, ASCII bool     `json:",omitempty"`
	Signals         []Signal `json:",omitempty"`
	// Clients asks for the number of theirs, and for all applicants. Spare has their backends closed that outnumber their clients.
	Clients, Spare *Limited `json:",omitempty"`
	// Locks asks for the advisory locks that sessions would claim after a failover. A voter's agent asks that by itself.
	Locks bool `json:",omitempty"`
	// ReplaysOf asks for the tables of that epoch's replays, and Kept lets work on all others go on. The primary's agent says both by itself.
	ReplaysOf uint64        `json:",omitempty"`
	Kept      *ReplayTables `json:",omitempty"`
	Order     *Order        `json:",omitempty"` // which comes alone
}

// ReplayTables is all that some replays may read, write or lock before they have caught up.
type ReplayTables struct {
	Epoch uint64
	Names map[string][]string // by database
}

// Signal is pg_cancel_backend or pg_terminate_backend, for a session's PID or a spare backend's.
type Signal struct {
	PID       uint32
	Terminate bool `json:",omitempty"`
}

// Answer is one proxy's.
type Answer struct {
	Proxy     string              // the ID of its link
	Owners    []Owner             `json:",omitempty"`
	PIDs      map[string][]uint32 `json:",omitempty"` // by user
	Claimed   bool                `json:",omitempty"`
	Sessions  int
	Activity  []Activity                      `json:"-"`          // it travels as Rows
	Signalled []uint32                        `json:",omitempty"` // those of the PIDs that it has
	Locks     map[string][]probe.AdvisoryLock `json:",omitempty"` // by database
	Replays   *ReplayTables                   `json:",omitempty"` // nil if they need the whole primary
	// Moving says that sessions are on their way to another process, and may be in nobody's answer.
	Moving bool `json:",omitempty"`

	Clients    []Clients   `json:",omitempty"`
	Applicants []Applicant `json:",omitempty"`
	Obeyed     *Obeyed     `json:",omitempty"`

	Rows json.RawMessage `json:",omitempty"`
}

// Owner tells whose a backend is. Its JSON, and Activity's, is read by the server.
type Owner struct {
	Backend uint32 `json:"backend"`
	Session uint32 `json:"session"` // zero if it is spare
	Sure    bool   `json:"sure"`    // it stays the session's between transactions
}

// Activity is what a proxy knows of a session's row in pg_stat_activity.
type Activity struct {
	PID         uint32 `json:"pid"`
	User        string `json:"usename"`
	Database    string `json:"datname"`
	Application string `json:"application_name"`
	Client      struct {
		Addr  string    `json:"client_addr,omitempty"`
		Port  uint16    `json:"client_port"`
		Start time.Time `json:"backend_start"`
		TLS
	} `json:"client"`
	State struct {
		State       string    `json:"state"`
		Query       string    `json:"query"`
		Change      time.Time `json:"state_change"`
		Transaction time.Time `json:"xact_start,omitzero"`
		Start       time.Time `json:"query_start,omitzero"`
		WaitType    string    `json:"wait_event_type,omitempty"`
		Wait        string    `json:"wait_event,omitempty"`
	} `json:"state"`
}

// TLS is a session's columns of pg_stat_ssl. Those that are not known are NULL.
type TLS struct {
	Used    *bool  `json:"ssl,omitempty"`
	Version string `json:"version,omitempty"`
	Cipher  string `json:"cipher,omitempty"`
	Bits    int    `json:"bits,omitempty"`
	Subject string `json:"client_dn,omitempty"`
	Serial  string `json:"client_serial,omitempty"`
	Issuer  string `json:"issuer_dn,omitempty"`
}

// MaxActivity is the most sessions whose Activity is gathered.
const MaxActivity = 50_000

// Census is the answers of all proxies.
type Census struct {
	Began    time.Time // by the clock of the primary's host, before any proxy was asked
	Owners   []Owner
	Users    []User
	UserOf   map[uint32]int // each PID's place in Users, or -1 if it is not unique
	Claimed  bool
	Sessions int
	Activity []byte // a list, as JSON
}

// User is the PIDs of one user's sessions.
type User struct {
	Name string   `json:"usename"`
	PIDs []uint32 `json:"pids"`
}

// Poll takes a Question to a proxy, on its link.
type Poll struct {
	ID string
	Question
}

// PollAnswer can be large, so it comes back as a call of its own.
type PollAnswer struct {
	ID string
	Answer
}

// PollReply goes to the proxy that asked.
type PollReply struct {
	Began   time.Time
	Answers []Answer
}
