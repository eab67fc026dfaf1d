# A standby that had just restarted answered with old rows

Status: fixed
Cases: `restarted_standby_answers_stale`

**Found by** the tester of the cluster side, a model. For some tenths of a second, reads missed a row that was seconds old.

**Cause.** A restarted standby replays its log again. The primary still reported its dead connection's position, and the proxy took that for proof on a new backend.

**Fix.** The report counts for a backend only after a probe on it has shown a receiver and at least the reported position. Until then every read has a probe ahead of it.
For a user who may not probe, reads on that backend go to the primary for 6 s, by when the primary has dropped a dead connection. Under Patroni that needs a `wal_sender_timeout` of 5 s or less.

**Turned down.** A pause before the restart would slow every election, and would not cover Patroni.

**Cost.** One probe for each new backend on a replica.

**Test.** `TestARestartedStandbyIsNotJudgedByItsOldReport` in `internal/relay`.
