// Package exchange says what a message to a backend is for, and so what becomes of its replies.
package exchange

// Role says whose a message is, and so what becomes of its replies.
type Role uint8

const (
	Client   Role = iota // they go to the client
	Support              // they are dropped, but an error is the client's
	Prelude              // an error means that the backend lacks the session's state
	Loan                 // an error means that a write could not borrow its settings, and runs again alone
	Closing              // support for the end of a transaction; an error ends it too
	Epilogue             // it follows the transaction; an error is the proxy's trouble
	Optional             // an error is ignored
)

// Reading says what the proxy wants from the reply to a message of its own.
type Reading uint8

const (
	Nothing Reading = iota
	SettingValue
	SettingSource
	PrivilegedValue
	RoleOIDs
	RoleTaken
	AssignedSettings
	MadeSoFar
	ModuleLoaded
	PlansDiscarded
	SequenceValue
	SequenceAndLastval
	Holdings
	HoldingsButLocks
	HoldingsOfText
	ChannelsAfterText
	ModulesBeforeText
	ModulesAfterText
	SeedSown
	SeedSampled
	SeedRestored
	LocksListed
	LockKeys
	CursorRows
	CursorScrolls
	RewrittenRows
	OutputSetting
	SignOfLife
	ChangedNames
	ChangedPlaces
	SequencesCleared
	PortalClosed
	StatementClosed
	BlockOpened
	TablesLocked
	Refusal // its error stands for the attempt's refusal
	MarkerBound
	MarkerWritten
	TimeLimited
	ParseSettings
	StatementList
	CountersFlushed
	CountersReset
	SignalRights
	TransactionFacts
	ConfigLoadTime
	ReloadHeeded
	SchemaClosed
	SchemaChecked
	Knocked      // on the message that goes ahead of all that an attempt sends
	RequestEnded // on the last message of a request that a replay has not waited for

	BarrierDone
	SampleEnded
	StatementShape
	FirstColumns
	ReplicaPosition // on every message of a probe, whose number is in oid
	TransactionOver // on the message whose ReadyForQuery follows a commit
)

// MayQuoteToken reports whether a notice or an error's context may have a marker's token. No client must learn one that way:
// it may never reach the log, and a copy would then be taken for the original.
func (r Reading) MayQuoteToken() bool {
	return r == MarkerBound || r == MarkerWritten || r == PortalClosed
}
