// Package probe holds all the SQL that the proxy runs on a client's backend,
// beside BEGIN, COMMIT, ROLLBACK, SHOW, LISTEN, UNLISTEN, DISCARD SEQUENCES,
// RESET and SET CONSTRAINTS.
// It runs as the client's role and under its search path, so it needs no
// privilege and qualifies every name.
package probe

import (
	"fmt"
	"strings"
)

// MarkerPrefix is the prefix of every WAL message that Holdfast writes. A
// marker's content is its token, a space and the xid. A barrier has none.
const MarkerPrefix = "holdfast"

// GuardClass is the first key of the advisory lock that a backend holds while
// it commits. The second key is its PID. Signals are sent only under this lock.
const GuardClass = "1752132708"

// guard also restores the warning that tells when the wait for standbys was cut
// short, and lifts the timeouts, since one that fires as the commit begins would do
// that. waiting restores the wait itself, whatever the client has set.
const (
	guard = `select pg_catalog.pg_advisory_xact_lock(` + GuardClass + `, pg_catalog.pg_backend_pid()),
 pg_catalog.set_config('client_min_messages',
  pg_catalog.replace(pg_catalog.current_setting('client_min_messages'), 'error', 'warning'), true),
 pg_catalog.set_config('statement_timeout', '0', true), pg_catalog.set_config('lock_timeout', '0', true), `
	waiting = guard + `pg_catalog.set_config('synchronous_commit', 'on', true), `

	emitMarker = `pg_catalog.pg_logical_emit_message(true, '` + MarkerPrefix + `', pg_catalog.concat($1, ' ', pg_catalog.pg_current_xact_id()))`
	ifWritten  = ` where pg_catalog.pg_current_xact_id_if_assigned() is not null`
)

// ForcedMarker leaves evidence of the transaction in the WAL. $1 is the token, as text.
const ForcedMarker = waiting + emitMarker

// Marker is ForcedMarker for a transaction that has written; otherwise it does nothing, and gives no row.
const Marker = ForcedMarker + ifWritten

// ForcedAsyncMarker is ForcedMarker, but if it ends below the pg_lsn $2 the commit does not wait for the standbys.
const ForcedAsyncMarker = guard + `pg_catalog.set_config('synchronous_commit',
 case when ` + emitMarker + ` operator(pg_catalog.<) $2 then 'off' else 'on' end, true)`

// AsyncMarker is to ForcedAsyncMarker as Marker is to ForcedMarker.
const AsyncMarker = ForcedAsyncMarker + ifWritten

// Barrier commits only once the quorum has everything written before it.
const Barrier = waiting + `pg_catalog.pg_logical_emit_message(true, '` + MarkerPrefix + `', '')`

// LongCommit tells the agent that the guard may be held for long before the commit begins. No backend has this PID.
const LongCommit = `select pg_catalog.pg_advisory_xact_lock_shared(` + GuardClass + `, 0)`

// InterruptibleKey is the second key of the lock by which a backend lets the agent signal it although it holds its guard.
const InterruptibleKey = "2147483647"

// Interruptible takes that lock.
const Interruptible = `select pg_catalog.pg_advisory_xact_lock_shared(` + GuardClass + `, ` + InterruptibleKey + `)`

// LimitTime ends the transaction's later statements after 100 ms each. If the session's limit is shorter it does nothing, and gives no row.
const LimitTime = `select pg_catalog.set_config('statement_timeout', '100', true)
 where pg_catalog.current_setting('statement_timeout') operator(pg_catalog.!~~) '_ms'
  and pg_catalog.current_setting('statement_timeout') operator(pg_catalog.!~~) '__ms'`

// LiftLimit lets the rest of the transaction take any time.
const LiftLimit = `set local statement_timeout = 0`

// Set returns the statement that changes n settings, in order, and gives no row.
// $1 is a boolean that makes the changes local. Each setting has two more
// parameters: its name, and its value, or NULL to reset it. They are
// text if all are ASCII, which no client encoding changes. Otherwise they are
// bytea in the database's encoding, and cost the server twice as much.
func Set(n int, ascii bool) string {
	calls := make([]string, n)
	for i := range calls {
		calls[i] = fmt.Sprintf("pg_catalog.set_config(%s, %s, $1) is null", textParameter(2*i+2, ascii), textParameter(2*i+3, ascii))
	}
	return "select where " + strings.Join(calls, " or ")
}

// textParameter gives the text of a parameter that is ASCII, or else bytea in the database's encoding.
func textParameter(number int, ascii bool) string {
	if ascii {
		return fmt.Sprint("$", number)
	}
	return fmt.Sprintf("pg_catalog.convert_from($%d, pg_catalog.getdatabaseencoding())", number)
}

// Get returns the statement that reads the n settings that its text parameters
// name, as bytea in the database's encoding.
func Get(n int) string { return get(n, true) }

// GetEncoded is Get for names that are bytea in the database's encoding.
func GetEncoded(n int) string { return get(n, false) }

func get(n int, ascii bool) string {
	calls := make([]string, n)
	for i := range calls {
		calls[i] = fmt.Sprintf("pg_catalog.convert_to(pg_catalog.current_setting(%s, true), pg_catalog.getdatabaseencoding())", textParameter(i+1, ascii))
	}
	return "select " + strings.Join(calls, ", ")
}

// Copy gives the setting named by the text $1, until the end of the transaction, the value of that named by $2.
const Copy = `select pg_catalog.set_config($1, pg_catalog.current_setting($2), true)`

// CopyEncoded is Copy for names that are bytea in the database's encoding.
var CopyEncoded = `select pg_catalog.set_config(` + textParameter(1, false) + `, pg_catalog.current_setting(` + textParameter(2, false) + `), true)`

// briefly keeps a read that follows a commit from waiting for a migration that has locked the sequence.
const briefly = ` where pg_catalog.set_config('lock_timeout', '50', true) is not null`

// Currval reads the session's value of the sequence whose regclass is $1.
const Currval = `select pg_catalog.currval($1)` + briefly

// Lastval reads the session's latest sequence value.
const Lastval = `select pg_catalog.lastval()` + briefly

// CurrvalAndLastval reads both.
const CurrvalAndLastval = `select pg_catalog.currval($1), pg_catalog.lastval()` + briefly

// SequenceSetting carries a session's sequence values to a statement that asks
// for them on another backend. It reads ",OID=VALUE,OID=VALUE,", and OID 0 is lastval.
const SequenceSetting = "holdfast.sequences"

// Holdings tells whether the backend has temporary objects, session advisory
// locks and held cursors. The first is NULL if it has no temporary schema. It runs only after a statement that may change those.
// Like the other statements here, it calls the functions behind the views that some owners revoke.
const Holdings = holdsTemporaries + holdsLocks + holdsCursors

// HoldingsButLocks is Holdings for a session whose locks are counted. It reports none, and does not read the server's lock table.
const HoldingsButLocks = holdsTemporaries + ` false,` + holdsCursors

const holdsTemporaries = `select
 case when pg_catalog.pg_my_temp_schema() operator(pg_catalog.<>) 0::pg_catalog.oid then
  exists (select from pg_catalog.pg_depend where refclassid operator(pg_catalog.=) 2615::pg_catalog.oid
  and refobjid operator(pg_catalog.=) pg_catalog.pg_my_temp_schema()) end,`

const holdsLocks = `
 exists (select from pg_catalog.pg_lock_status() where locktype operator(pg_catalog.=) 'advisory'
  and pid operator(pg_catalog.=) pg_catalog.pg_backend_pid()),`

const holdsCursors = `
 exists (select from pg_catalog.pg_cursor() where is_holdable)`

// BuiltinHoldings is Holdings for the built-in database, which has only the views.
var BuiltinHoldings = strings.NewReplacer("pg_lock_status()", "pg_locks", "pg_cursor()", "pg_cursors").Replace(Holdings)

// Position reads how far a standby has come. Whatever it showed earlier is at or
// below the greater of the two positions, provided that the first column is true:
// a commit is visible before the replay position includes it, and only while the
// WAL receiver runs does all that is replayed come through the receive position.
// The columns must be read in this order.
const Position = `select pg_catalog.pg_stat_get_wal_receiver() is distinct from null,
 pg_catalog.pg_last_wal_receive_lsn(), pg_catalog.pg_last_wal_replay_lsn()`

// Backend runs once on a new backend, after OwnRole. It reads the default isolation level and the
// backend's start, in microseconds since 2000 as binary timestamptz gives it, which tells it from
// any other process with its PID. It avoids pg_stat_activity, which some owners revoke.
const Backend = `select pg_catalog.current_setting('default_transaction_isolation'), pg_catalog.pg_stat_get_backend_start(id)
 from pg_catalog.pg_stat_get_backend_idset() id
 where pg_catalog.pg_stat_get_backend_pid(id) operator(pg_catalog.=) pg_catalog.pg_backend_pid()`

// OwnRole lets the rest of the transaction see the backend's own activity, whatever role its defaults name.
const OwnRole = `set local role none`

// LoadTime differs once the backend has read the server's configuration again.
const LoadTime = `select pg_catalog.pg_conf_load_time()`

// Disown takes back what RESET ALL leaves of another session's identity and locks, and gives no row.
const Disown = `select where pg_catalog.set_config('session_authorization', null, false) is null
 or pg_catalog.set_config('role', null, false) is null or pg_catalog.pg_advisory_unlock_all() is null`
