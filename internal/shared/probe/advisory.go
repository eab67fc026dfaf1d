package probe

import (
	"fmt"
	"strconv"
	"strings"
)

// AdvisoryLock is one of a database's, in one mode.
type AdvisoryLock struct {
	Key    int64
	Pair   bool `json:",omitempty"` // the key was given as two integers, which are its halves
	Shared bool `json:",omitempty"`
}

// ConflictsWith reports whether two sessions cannot hold these at once.
func (l AdvisoryLock) ConflictsWith(other AdvisoryLock) bool {
	return l.Key == other.Key && l.Pair == other.Pair && (!l.Shared || !other.Shared)
}

// MostAdvisoryLocks is the longest list of them that is complete.
const MostAdvisoryLocks = 256

// LocksRecord begins a non-transactional WAL message. The backend's PID, the database's OID and a list of locks follow.
const LocksRecord = "locks "

// AdvisoryLocks lists the backend's, of the session and the transaction alike. If it has any and the boolean $1 is true,
// it also writes a LocksRecord and gives its position.
var AdvisoryLocks = Qualified(`select held, case when $1 and held is not null then
 @pg_logical_emit_message(false, '` + MarkerPrefix + `', @concat('` + LocksRecord + `', @pg_backend_pid(), ' ', db, ' ', held)) end
 from (select @string_agg(@concat_ws(':', classid, objid, objsubid, mode), ' '), @max(database)
  from (select * from @pg_lock_status() where locktype = 'advisory' and pid = @pg_backend_pid() limit ` + strconv.Itoa(MostAdvisoryLocks+1) + `) l) l (held, db)`)

// LogLocks writes a LocksRecord of locks that the proxy has counted. $1 is the database's OID and their list. Its row is like that of AdvisoryLocks, with no list.
var LogLocks = Qualified(`select null, @pg_logical_emit_message(false, '` + MarkerPrefix + `', @concat('` + LocksRecord + `', @pg_backend_pid(), ' ', $1))`)

// ParseAdvisoryLocks reads such a list. It returns false if that is cut short or malformed.
func ParseAdvisoryLocks(list string) (locks []AdvisoryLock, complete bool) {
	for entry := range strings.FieldsSeq(list) {
		var high, low, parts uint32
		var mode string
		if _, err := fmt.Sscanf(entry, "%d:%d:%d:%s", &high, &low, &parts, &mode); err != nil {
			return nil, false
		}
		locks = append(locks, AdvisoryLock{int64(high)<<32 | int64(low), parts == 2, mode == "ShareLock"})
	}
	return locks, len(locks) <= MostAdvisoryLocks
}

// String spells the lock as such a list does.
func (l AdvisoryLock) String() string {
	parts, mode := 1, "ExclusiveLock"
	if l.Pair {
		parts = 2
	}
	if l.Shared {
		mode = "ShareLock"
	}
	return fmt.Sprintf("%d:%d:%d:%s", uint32(l.Key>>32), uint32(l.Key), parts, mode)
}

// Call returns that of a function such as pg_advisory_lock, in the form for this lock.
func (l AdvisoryLock) Call(function string) string {
	if l.Shared {
		function += "_shared"
	}
	if l.Pair {
		return fmt.Sprintf("pg_catalog.%s('%d', '%d')", function, int32(l.Key>>32), int32(l.Key))
	}
	return fmt.Sprintf("pg_catalog.%s('%d')", function, l.Key)
}

// Retake returns the statement that waits for the locks in order, and takes them for the session.
func Retake(locks []AdvisoryLock) string {
	calls := make([]string, len(locks))
	for i, l := range locks {
		calls[i] = l.Call("pg_advisory_lock")
	}
	return "select " + strings.Join(calls, ", ")
}
