package probe

// Work that has no marker names its client in a non-transactional WAL message, which only `holdfast commits` reads.
// Each begins as below, and has a token and a space. Then comes the xid, or else the time in seconds.
const (
	PreparesRecord = "prepares "
	CallsRecord    = "calls "
)

// NamePreparer comes before PREPARE TRANSACTION. $1 is the token.
const NamePreparer = `select pg_catalog.pg_logical_emit_message(false, '` + MarkerPrefix + `',
 pg_catalog.concat('` + PreparesRecord + `', $1, ' ', pg_catalog.pg_current_xact_id()))` + ifWritten

// NameCaller comes before a CALL or DO that may commit, and a lone statement that is not understood.
const NameCaller = `select pg_catalog.pg_logical_emit_message(false, '` + MarkerPrefix + `',
 pg_catalog.concat('` + CallsRecord + `', $1, ' ', pg_catalog.extract('epoch', pg_catalog.clock_timestamp())))`
