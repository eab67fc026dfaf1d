package replay

// Cause is why a transaction is not replayed, its outcome is unknown, or its session ends. It is empty if nothing stands in the way.
type Cause string

// The causes. Each value is fit to be a metric's label.
const (
	// What the transaction is, or has done.
	JournalFull       Cause = "journal_full"
	NoMemory          Cause = "no_memory"
	SnapshotIsolation Cause = "snapshot_isolation"
	CrashesServers    Cause = "crashes_servers"
	ActsOutside       Cause = "acts_outside"
	SetsSequence      Cause = "sets_sequence"
	UnloggedTable     Cause = "unlogged_table"
	RowsByChance      Cause = "rows_by_chance"

	// What others have done since its first run.
	LocksLost      Cause = "locks_lost"
	RowsChanged    Cause = "rows_changed"
	SchemaChanged  Cause = "schema_changed"
	SettingChanged Cause = "setting_changed"
	WorkerDied     Cause = "worker_died"

	// How its replay has gone.
	RepliesDiffer   Cause = "replies_differ"
	TooManyAttempts Cause = "too_many_attempts"
	TooSlow         Cause = "too_slow"
	NoPrimary       Cause = "no_primary"

	// Why the generated values that its client has seen cannot be kept.
	ShowsGenerated  Cause = "shows_generated"
	ValuesReordered Cause = "values_reordered"
	SequenceBehind  Cause = "sequence_behind"
	HiddenCurrval   Cause = "hidden_currval"
	HiddenClock     Cause = "hidden_clock"
)

// The causes whose errors have words of their own.
const (
	// Of a 40001 without any failover.
	BackendUnfit Cause = "backend_unfit" // its backend had something of another session's, or lacked something of its own

	// Of 08007.
	NoVerdict    Cause = "no_verdict"
	ReplyLost    Cause = "reply_lost"
	PartlyDone   Cause = "partly_done"
	NotOnStandby Cause = "not_on_standbys"

	// Of a session's end.
	TemporaryTables   Cause = "temporary_tables"
	AdvisoryLocks     Cause = "advisory_locks"
	HeldCursors       Cause = "held_cursors"
	Listener          Cause = "listener"
	SessionSettings   Cause = "session_settings"
	UnknownState      Cause = "unknown_state"
	LoginRevoked      Cause = "login_revoked"
	Terminated        Cause = "terminated"
	Timeout           Cause = "timeout"
	ProtocolViolation Cause = "protocol_violation"
	OverLimit         Cause = "over_limit"
	InternalError     Cause = "internal_error"
	Other             Cause = "other"
)

var explanations = map[Cause]string{
	JournalFull:       "its journal passed the size limit",
	NoMemory:          "the proxy had no room for one of its replies",
	SnapshotIsolation: "it is repeatable read or serializable",
	CrashesServers:    "two servers in a row failed while they ran it, and it may be the cause",
	ActsOutside:       "it commits on its own or acts outside the transaction",
	SetsSequence:      "it set a sequence, which others may have drawn on since",
	UnloggedTable:     "it used an unlogged table",
	RowsByChance:      "the rows that it wrote or locked were chosen by LIMIT, SKIP LOCKED, the time or chance",
	LocksLost:         "another transaction may have had its locks in the meantime",
	RowsChanged:       "another transaction may have changed rows that its writes depend on or that it has yet to fetch, or had its locks",
	SchemaChanged:     "the schema of its database, or a role, has changed since it began to write",
	SettingChanged:    "a setting of the server's that bears on its writes has changed since",
	WorkerDied:        "the proxy's worker ended while it ran",
	RepliesDiffer:     "its replay gave other results than the client had seen",
	TooManyAttempts:   "it was interrupted too often",
	TooSlow:           "its replay did not finish in time",
	NoPrimary:         "no primary was available in time",
	ShowsGenerated:    "its client has seen a generated value that a replay cannot keep",
	ValuesReordered:   "a sequence value that its client has seen would come before one that was drawn earlier",
	SequenceBehind:    "a sequence is now behind a value that its client has seen",
	HiddenCurrval:     "it keeps sequence values from before the failure, which a statement's currval or lastval might not give",
	HiddenClock:       "it keeps its time from before the failure, and a statement may read the clock where that cannot be put in",
}

// Explain gives the cause as a clause about the transaction, for its client.
func (c Cause) Explain() string { return explanations[c] }
