# A password in a server setting showed in the process list

Status: fixed
Cases: `settings_in_process_list`

**Found by** the tester of the guards, a model.

**Cause.** The agent had PostgreSQL judge `agent.settings` by passing them as arguments, which every user of the host can read.

**Fix.** They go in a temporary file that only PostgreSQL's user can read. The error for a bad value is longer now, and still names it.

**Test.** `TestSettingsAreCheckedOffTheCommandLine` in `internal/agent/postgres`.
