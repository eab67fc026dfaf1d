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
  from (select * from @pg_locks where locktype = 'advisory' and pid = @pg_backend_pid() limit ` + strconv.Itoa(MostAdvisoryLocks+1) + `) l) l (held, db)`)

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

// Retake returns the statement that takes the locks for the session without waiting. It gives a row if it gets them all.
func Retake(locks []AdvisoryLock) string {
	calls := make([]string, len(locks))
	for i, l := range locks {
		name, key := "pg_catalog.pg_try_advisory_lock", fmt.Sprintf("'%d'", l.Key)
		if l.Shared {
			name += "_shared"
		}
		if l.Pair {
			key = fmt.Sprintf("'%d', '%d'", int32(l.Key>>32), int32(l.Key))
		}
		calls[i] = name + "(" + key + ")"
	}
	return "select where " + strings.Join(calls, " and ")
}
