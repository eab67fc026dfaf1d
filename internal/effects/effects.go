// Package effects proves what a statement can do, from PostgreSQL's grammar
// and a snapshot of the catalog. Every answer is an upper bound: a name stands
// for all objects so named, in any schema, and what is not understood is
// assumed to do everything.
package effects

// Flags is a set of effects. A Plain statement without any is a proven read:
// it may run on a standby, and it may run twice.
type Flags uint32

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
	// SessionLock goes with Acquires for a session advisory lock, which a
	// rollback does not release and so a replay cannot stand for.
	SessionLock
	// Deferred means that it may leave a constraint or trigger for the commit to run.
	Deferred
	// SeesTimeout means that a first run under a short statement_timeout could show: it may
	// read the setting, trap the error, or call setval, which a rollback does not undo.
	SeesTimeout
)

// Unknown is the effects of a statement that is not understood.
const Unknown = Writes | PrimaryOnly | Outside | Opaque | Unlogged | ForceMarker | Holds | Acquires |
	Schema | OwnTransaction | ReadsSequence | ReadsAnySetting | TransactionTime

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
	Local      bool   // the change certainly ends with the transaction
	MayBeLocal bool   // whether it does is decided when the statement runs
	LocalParam int    // and by this bound parameter, if it is not zero
	Reset      bool   // RESET, or SET TO DEFAULT
}

// Statement is what one statement can do. It is immutable.
type Statement struct {
	Kind      Kind
	Flags     Flags
	Name      string
	Chain     bool      // AND CHAIN
	Assigns   bool      // SET, not LOCAL, of Sets[0] to constants
	Shows     bool      // SHOW, which looks its setting up when it is parsed
	ReadOnly  bool      // BEGIN READ ONLY
	Isolation Isolation // from BEGIN, SET TRANSACTION or a change of transaction_isolation
	Sets      []Setting // SET NAMES, SET TIME ZONE and the like are given by their settings' names
	Gets      []Setting // custom settings only
	Sequences []uint32  // OIDs of the sequences that it may advance or set
}

// Query is what the statements of one SQL text can do, in order. Texts that
// differ only in constants that do not matter share one Query.
type Query struct {
	Statements []Statement // none for an empty text, one for an unparsed text
	Shape      string      // the text without its constants, cut short for display

	// Cost and Running belong to the caller, which notes here how the shape has
	// behaved, and on how many connections it is now.
	Cost, Running int32
	// Confirmed belongs to the caller too: it has seen that the snapshot was
	// still current after this shape first appeared.
	Confirmed bool
}

// Lexing is the session state that decides how text is cut into tokens.
type Lexing struct {
	BackslashEscapes bool   // standard_conforming_strings is off
	Encoding         string // client_encoding, as the server reports it
}

// Span is the place of one statement in a text, without its semicolon.
type Span struct{ Start, End int }
