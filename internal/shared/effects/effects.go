// Package effects proves what a statement can do, from PostgreSQL's grammar
// and a snapshot of the catalog. Every answer is an upper bound: a name stands
// for all objects so named, in any schema, and what is not understood is
// assumed to do everything.
package effects

import (
	"sync/atomic"

	"holdfast/internal/shared/sqltext"
)

// Flags is a set of effects. A Plain statement without any is a proven read:
// it may run on a standby, and it may run twice.
type Flags uint64

const (
	// Writes means that it may change data or take locks that matter to others.
	Writes Flags = 1 << iota
	// PrimaryOnly means that a standby may refuse it or answer differently.
	PrimaryOnly
	// Outside means that it may act where a rollback does not reach: foreign
	// tables, dblink, files, signals.
	Outside
	// Opaque means that it may leave session state that cannot be named.
	Opaque
	// Unlogged means that it may use an unlogged table.
	Unlogged
	// ForceMarker means that its commit matters even without an xid: NOTIFY,
	// WITH HOLD cursors, nextval, setval.
	ForceMarker
	// Holds means that it may create or release temporary objects, held
	// cursors or session advisory locks.
	Holds
	// Schema means that it may change the lasting catalog.
	Schema
	// OwnTransaction means that, outside a block, it may commit on its own or
	// must not be put into one: VACUUM, CREATE INDEX CONCURRENTLY, a CALL or DO
	// that commits.
	OwnTransaction
	// NeedsBlock means that, alone outside a block, it only fails or warns:
	// LOCK, DECLARE without HOLD, SET LOCAL, SET TRANSACTION, SET CONSTRAINTS.
	NeedsBlock
	// CopyIn means that it is COPY FROM STDIN, or may be.
	CopyIn
	// ReadsSequence means that it may call currval or lastval.
	ReadsSequence
	// ReadsAnySetting means that it may read custom settings beyond Gets.
	ReadsAnySetting
	// ResetsAll means RESET ALL or DISCARD ALL.
	ResetsAll
	// TransactionTime means that its result may depend on the transaction it is
	// in: now(), CURRENT_DATE, the literal 'now', transaction_read_only.
	TransactionTime
	// Unparsed means that the grammar refused the text, so it may be several
	// statements and may hold transaction control.
	Unparsed
	// Acquires goes with Holds, and means that it asks for such a thing rather
	// than only releasing one. DDL that makes a temporary object just because of
	// the search path, or of what it depends on, has only Holds.
	Acquires
	// SessionLock goes with Holds if it may free a session advisory lock or,
	// with Acquires, take one. No rollback undoes either.
	SessionLock
	// Deferred means that it may leave a constraint or trigger for the commit to run.
	Deferred
	// SeesTimeout means that a first run under a short statement_timeout could show: it may
	// read the setting, have a timeout of its own, trap the error, or call setval, which a rollback does not undo.
	SeesTimeout
	// Locks means that it may take a lock that needs no xid and that others wait for: LOCK,
	// or an advisory lock for the transaction.
	Locks
	// SetsSequence means that it may call setval, which no rollback undoes.
	SetsSequence
	// Exposes means that it may cut short a wait for the standbys, and so show others a commit
	// that they lack: it commits by itself, other than for upkeep that changes no data, or signals a backend.
	Exposes
	// Decodes means that it may read from a logical slot, which shows a commit before the standbys have it.
	Decodes
)

// Unknown is the effects of a statement that is not understood.
const Unknown = Writes | PrimaryOnly | Outside | Opaque | Unlogged | ForceMarker | Holds | Acquires |
	Schema | OwnTransaction | ReadsSequence | ReadsAnySetting | TransactionTime | Locks | SetsSequence | Exposes

// Defines is the effects that all DDL has, also that of temporary objects.
const Defines = Writes | PrimaryOnly | Holds | ReadsAnySetting | TransactionTime

// Kind names the statements that the proxy must follow one by one.
type Kind uint8

// The kinds of statement.
const (
	Plain              Kind = iota
	Begin                   // BEGIN
	StartTransaction        // START TRANSACTION, which differs from BEGIN by its tag
	Commit                  // COMMIT, END
	Rollback                // ROLLBACK, ABORT
	Savepoint               // SAVEPOINT Name
	Release                 // RELEASE Name
	RollbackTo              // ROLLBACK TO Name
	PrepareTransaction      // PREPARE TRANSACTION
	Prepare                 // PREPARE Name
	Execute                 // EXECUTE Name, also within EXPLAIN or CREATE TABLE AS
	Deallocate              // DEALLOCATE Name
	DeallocateAll           // DEALLOCATE ALL
	DiscardAll              // DISCARD ALL
	DiscardSequences        // DISCARD SEQUENCES
	Listen                  // LISTEN Name
	Unlisten                // UNLISTEN Name, which is empty for *
)

// Isolation is an isolation level that a statement asks for.
type Isolation uint8

// The levels, as far as replay tells them apart.
const (
	DefaultIsolation Isolation = iota
	ReadCommitted              // or read uncommitted
	Snapshot                   // repeatable read, serializable, or a level that is not known
)

// Setting names a setting that a statement reads or changes.
type Setting struct {
	Name       string // in lower case; empty if Param is set
	Param      int    // the name is the value of this bound parameter, from 1
	Prefix     string // and begins with this
	Local      bool   // the change certainly ends with the transaction
	MayBeLocal bool   // whether it does is decided when the statement runs
	LocalParam int    // and by this bound parameter, if it is not zero
	Reset      bool   // RESET, or SET TO DEFAULT
	Resets     bool   // the same within other code, or set_config with NULL
	MayBeNull  bool   // set_config with a value that is computed
	ValueParam int    // or that is this bound parameter
	Lenient    bool   // the reader takes a setting that was never made for an empty one
	Computed   bool   // the reader computes the name, of which Name is only the start
	Hideable   bool   // and Rewrite reaches it, as it does one whose name is bound: see ComputedNames
	Precise    bool   `json:"-"` // code may give it more digits than the server shows of a real
	HandedOn   bool   `json:"-"` // or a value that it has been given
}

// Statement is what one statement can do. It is immutable.
type Statement struct {
	Kind          Kind
	Frees         Frees // if it frees these parts of its session, and does nothing else
	Flags         Flags
	Traits        Traits
	Name          string
	Chain         bool   // AND CHAIN
	Assigns       bool   // SET, not LOCAL, of Sets[0] to constants
	Conforms      bool   // SET of standard_conforming_strings to on, as at the head of a dump
	Shows         bool   // SHOW, which looks its setting up when it is parsed
	IsNotify      bool   // NOTIFY, which takes neither a snapshot nor a lock
	IsCheckpoint  bool   // CHECKPOINT, which takes no snapshot either
	IsFetch       bool   // FETCH or MOVE
	IsLock        bool   // LOCK TABLE, which takes no snapshot
	IsSet         bool   // any form of SET or RESET, even SET CONSTRAINTS, which takes none either
	RunsCode      bool   // it may run a function that is not built in, which could do more than is known of it
	Needs         Needs  // of its own text
	Hidden        Needs  // of what Rewrite cannot reach, such as views and functions
	Lists         bool   // it may list the settings, as pg_settings and SHOW ALL do
	SetsFirst     bool   // it changes Sets[0] before anything else, once it is being executed
	SetsSure      bool   // if it succeeds, it has changed all of Sets
	SetsAny       bool   // it may change, and so make, a setting whose name is computed, if only locally
	IsCursor      bool   // DECLARE, whose query runs when it is fetched
	Fetches       bool   // it may run the query of a cursor further
	Unseen        bool   // it may run dynamic SQL, or use what the catalog lacks, and so do whatever Analyzer.WithinReach says
	Splices       bool   // that SQL may have free text in it, and so act outside the transaction
	SplicesGiven  bool   // all of that text is among its own constants and parameters
	Timeless      uint64 // a bit for each of its first parameters that is surely not read as a time
	Undoes        bool   // its code may change a setting and take that back, by an exception handler or a SET clause
	MayCommit     bool   // CALL or DO, which can commit before it fails
	Compiles      bool   // a variable in its code has a type that the search path chooses, once for the life of the backend
	Validates     bool   // it may create a function, which the backend compiles to check it, and keeps
	Inert         bool   // DDL that adds nothing for an insert to set off
	Into          string // the table of an insert that depends on its own rows, provided that the catalog or inert DDL tells all about that table
	Secured       bool   // a policy applies to it, so the server plans it again for each role
	Opens         bool   // it may leave a cursor
	Namesakes     bool   // some of its Sequences share a name, so it most likely means only one of those
	Overloads     bool   // it calls currval or lastval by a name that a user's function has too, so Rewrite leaves them
	ShowsText     bool   // it may call current_query(), or is a whole Query that may not be cut
	Unfollowed    bool   // it is a whole Query, and is not FollowedWhole
	ForTime       bool   // it is a whole Query only because of its time
	Tied          bool   // it must come in one message with the statement before it
	Connection    Connection
	Clocks        Clocks
	ReadsRows     bool       // it may read rows that it does not lock
	Keepable      bool       // it calls nextval, or inserts into a table with a default whose value a replay can keep
	Restarts      bool       // it may run TRUNCATE ... RESTART IDENTITY
	MakesUUID     bool       // its text or a default may make a random one
	ParseDraws    bool       // a domain's check may draw on a sequence, and the server runs that as it parses a literal
	DefersNotices bool       // it may leave a trigger for the commit that raises a notice
	ReadOnly      bool       // BEGIN READ ONLY
	Switched      []Switch   // under which one function may have the backend compile another
	Dependency    Dependency // of what it writes or locks
	Fresh         FreshUse   // its part in choosing rows by a fresh value that the transaction has stored
	Isolation     Isolation  // from BEGIN, SET TRANSACTION or a change of transaction_isolation
	Sets          []Setting  // SET NAMES, SET TIME ZONE and the like are given by their settings' names
	Gets          []Setting  // custom settings only
	Makes         []string   // with SetsAny, how each of those names begins
	GetsOwn       []string   // those of PostgreSQL's own settings that it reads by name
	Trapped       []uint32   // OIDs of the sequences whose currval its code may read, trapping the error; 0 for lastval or any
	Currvals      []uint32   // the same for the calls in its own text; 0 for lastval, or AnyCurrval
	Sequences     []uint32   // OIDs of the sequences that it may advance or set
	Draws         []int      // the bound parameters that name more of those
	Declares      []string   // the relations, columns and types from which variables in its code take their types, in order
	Retypes       []string   // the relations that it makes, and the columns that it gives other types
	Changes       *Changes   // with Schema, if it has DDL that is understood

	Kept *Kept // nil unless a backend keeps some of a user's function in the plan of one of its domains or indexes

	TypeSchemas []uint32    // of Declares, in order, if not every role need be allowed to use them
	TypeRights  *TypeRights // who must be

	RestsOn    []TableChanges // if it depends on other rows or is a cursor, the changes that would matter; nil if any may
	IfCut      *Footing       // what it depends on instead if its client lacks some of its rows, or its count proves nothing; nil if that is the same
	Guards     []string       // the tables in its text on which a replay can be made to fail if it uses a new row
	WritesTo   []TableChanges // some of those that it may make
	Tables     []string       // those that a SELECT names, as it spells them
	Detachable bool           // it needs nothing of its transaction but the locks on those, and a snapshot
	LooksUp    bool           // it may use objects beyond its Query's names, as DDL or a regclass value does
	words      []string       // the names in LOCK or DDL, which its analysis does not rest on
}

// Query is what the statements of one SQL text can do, in order. Texts that
// differ only in constants that do not matter share one Query.
type Query struct {
	Statements []Statement // none for an empty text, one for an unparsed text
	Shape      string      // the text without its constants, cut short for display
	ShapeID    uint64      // a hash of all of that

	// Confirmed belongs to the caller: it has asked for what the text names and the catalog lacks.
	Confirmed bool
	// Steady does too: it makes no value anew, and turns no text into a time.
	Steady bool

	// Crowded says that it may owe effects that matter to objects which a session cannot find. See Analyzer.Along.
	Crowded  bool
	intruded bool   // see catalog.intruded
	denied   bool   // see RestsOnRights
	along    string // the words by which it was narrowed

	basis atomic.Pointer[basis] // nil if it holds for any catalog

	ordinary  atomic.Uint32 // see Ordinary
	timeInput atomic.Uint32 // see MayMakeTimeFromText
}

// The types of package sqltext that this one takes and gives.
type (
	Lexing = sqltext.Lexing
	Span   = sqltext.Span
)
