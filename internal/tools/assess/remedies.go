package assess

import (
	"cmp"

	"holdfast/internal/proxy/replay"
)

// advice has the words for each reason. Where why is empty, they are those of the proxy's error.
var advice = map[replay.Cause]struct{ why, remedy string }{
	replay.SnapshotIsolation: {"", "Retry on 40001, as this level already requires, or use read committed."},
	replay.ActsOutside:       {"", "Look at its effect after 08007, before you run it again. In dynamic SQL, quote each value with format's %L or %I."},
	replay.SetsSequence:      {"", "Retry on 40001, or call setval in a transaction of its own."},
	replay.UnloggedTable:     {"", "ALTER TABLE ... SET LOGGED."},
	replay.RowsByChance:      {"", "Retry on 40001, or give the primary key in the WHERE or the RETURNING list."},
	replay.RowsChanged:       {"its writes depend on rows that it only read, which others may change", "Retry on 40001, or read the rows first and write constants."},

	replay.TemporaryTables: {"it makes a temporary object, which a failover loses with the session", "Use ON COMMIT DROP, a WITH query or an ordinary table."},
	replay.AdvisoryLocks:   {"it takes a session-level advisory lock", "Allow in backends for the sessions that hold one at once, or use pg_advisory_xact_lock."},
	replay.HeldCursors:     {"it declares a cursor WITH HOLD that the proxy cannot keep", "Declare it outside a transaction block, for a query that only reads, or close it soon."},
	replay.UnknownState:    {"it runs code that may leave anything in the session", "Run it from a few sessions of its own. Label a C function PARALLEL SAFE if that is true of it."},

	noCatalog:     {"its database's catalog was not read", "Grant CONNECT on the database. One assessment reads 64 databases."},
	notParsed:     {"its text does not parse", "Check that the log is whole and in UTF-8, and that standard_conforming_strings is on."},
	missingObject: {"it names a table or function that the catalog lacks", "Assess the log soon after it is written. If the object is temporary, its session is pinned."},
	partlyLogged:  {"the log has only a part of it", "Sample with log_transaction_sample_rate alone, and give the files in order."},
	drawnByCode:   {"a trigger or function draws on a sequence, and only the reply tells whether a replay could keep that value", "Look at SHOW UNREPLAYABLE in a trial, or let a column's default draw the value."},
	tooLong:       {"its entry in the log is over 16 MiB", "Bind large values as parameters, and set log_parameter_max_length to 0."},
}

func why(reason string) string {
	return cmp.Or(advice[replay.Cause(reason)].why, replay.Cause(reason).Explain())
}

func remedyFor(reason string) string {
	return cmp.Or(advice[replay.Cause(reason)].remedy, "Retry on 40001.")
}
