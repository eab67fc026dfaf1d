package probe

import "fmt"

// Terminate signals a backend of the session's own role, and gives a row if it finds it. It follows OwnRole.
//
// Like the agent, it spares one whose commit is under way, but not one that has its guard and is blocked short of that,
// or is Interruptible. Only a role that MayListLocks can tell the latter. A blocked one may wake before the signal
// lands, and have its wait for the standbys cut. The gate on the server's log then hides the commit, or else the proxies do.
func Terminate(pid uint32, started int64, listsLocks bool) string {
	interruptible := "false"
	if listsLocks {
		interruptible = `pid in (select l.pid from pg_lock_status() l where ` + IsInterruptible + `)`
	}
	return fmt.Sprintf(`select case when wait_event = 'SyncRep' then false
  when pg_try_advisory_xact_lock(`+GuardClass+`, pid) or `+IsBlocked+` or %s then pg_terminate_backend(pid) end
 from pg_stat_get_activity(%d) where backend_start = timestamptz '2000-01-01 00:00+00' + interval '%d microseconds'`, interruptible, pid, started)
}

// IsBlocked is true of the activity of a backend that waits for something that it never waits for once its commit has begun.
const IsBlocked = `(wait_event in ('ClientRead', 'PgSleep') or wait_event_type = 'Lock')`

// IsInterruptible is true of the lock that Interruptible takes.
const IsInterruptible = `locktype = 'advisory' and classid = ` + GuardClass + ` and objid = ` + InterruptibleKey + ` and objsubid = 2`

// MayListLocks gives a row if the role may.
const MayListLocks = `select where has_function_privilege('pg_lock_status()', 'execute')`

// OwnPath comes before those statements, which name no schema.
const OwnPath = `set local search_path = pg_catalog, pg_temp`
