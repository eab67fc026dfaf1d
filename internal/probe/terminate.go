package probe

import "fmt"

// Terminate signals a backend of the session's own role, and gives a row if it finds it. Like the agent, it
// spares one that is committing, since that would show a commit which the standbys lack. It follows OwnRole.
func Terminate(pid uint32, started int64) string {
	return fmt.Sprintf(`select case when wait_event = 'SyncRep' then false when pg_try_advisory_xact_lock(`+GuardClass+`, pid) then pg_terminate_backend(pid) end
 from pg_stat_get_activity(%d) where backend_start = timestamptz '2000-01-01 00:00+00' + interval '%d microseconds'`, pid, started)
}

// OwnPath comes before Terminate, which names no schema.
const OwnPath = `set local search_path = pg_catalog, pg_temp`
