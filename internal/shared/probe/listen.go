package probe

// SignOff ends the notifications that Sign has begun. Its payload is SignOffPrefix and the transaction's xid.
const SignOff = `select pg_catalog.pg_notify('` + SenderChannel + `', pg_catalog.concat('` + SignOffPrefix + `', pg_catalog.pg_current_xact_id()))`

// NotificationsRecord begins a transactional WAL message. All of its transaction's NotificationResponses follow, in hex. After a space
// each come its database's name and a seal, in hex too. Commit e453cbd writes neither, and stops reading at the space.
const NotificationsRecord = "notified:"

// SignOffWithRecord also writes one, from the text $1.
const SignOffWithRecord = SignOff + `, pg_catalog.pg_logical_emit_message(true, '` + MarkerPrefix + `', pg_catalog.concat('` + NotificationsRecord + `', $1))`

// SignOffPrefix tells that payload from a PID.
const SignOffPrefix = "x"

// Notifying reads the end of the WAL, as a number, and after that whether a commit has the lock for notifying. If none has,
// every commit up to there has signalled its listeners, and the backend passes their notifications on before its ReadyForQuery.
var Notifying = Qualified(`select @pg_wal_lsn_diff(@pg_current_wal_insert_lsn(), '0/0'),
 exists (select from @pg_lock_status() as pg_locks where locktype = 'object' and classid = '1262' and objid = '0')`)
