# A restore that was interrupted near its end went past its target

Status: fixed
Cases: `interrupted_restore_passes_target`, `agent_dies_during_restore`

**Found by** the tester of the operator's tools, a model. The agent was restarted during the last checkpoint of a recovery, and the cluster opened with a `DELETE` from beyond the target.
If the agent was killed, its successor started a second server on the same files.

**Cause.** PostgreSQL removes `recovery.signal` before that checkpoint. The directory then passed for a stopped node's, whose whole log is replayed.

**Fix.** The agent keeps a file of its own in the directory until the recovery and the adoption are over. With that file and no signal, it goes on only once the server has shut down cleanly.

**Cost.** A recovery that dies in that checkpoint has to start again from the backup. Putting the signal back was not tried, since the new timeline's history file may be in the archive by then.

**Test.** `TestARecoveryThatDiesNearItsEndIsNotServed` in `internal/agent/postgres`.
