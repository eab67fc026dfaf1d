# The consumer of one of Patroni's permanent slots missed commits after a failover

Status: fixed
Cases: `patroni_slot_skips_commits`

**Found by** the fixer of [the same bug for other slots](logical-slot-skips-commits.md), a model.

**Cause.** The same. Patroni copies the slot to each standby, and the consumer resumes there at a position of the old timeline. A slot that is dropped, or was not copied yet, Patroni makes anew, and the consumer misses even more.

**Fix.** The new primary's agent takes the slot out of Patroni's configuration and drops it. Patroni then drops the standbys' copies.
It does so ahead of the first barrier, which waits until Patroni names a standby. A consumer that was quicker still is cut off, and gets the same error.
If Patroni refuses the change, a file takes the name under which the server would make the slot, so that nobody can. The watermark carries those names to later epochs.

A slot stays if it was on the node before the promotion, and the last record before the fork is a shutdown checkpoint. So a switchover keeps it, as under commit 72a1acf.
The old primary may have started again after that record, with no standby. It opened no epoch then, but logged a few records, so the new primary skips a whole segment before it serves.

**Argued, and turned down.**

| Way | Why not |
|---|---|
| Move the new primary's log past all that the old one can have sent | Nothing bounds that: a primary that is cut off goes on logging. Each segment that is skipped is also streamed |
| Keep from the consumer what the standbys lack | `synchronized_standby_slots` needs PostgreSQL 17 and a failover slot |
| Invalidate the slot, or put a directory among its spill files | The first needs a `max_slot_wal_keep_size` that hits the standbys' slots too. The second would fail the server's next start |
| Move it to `ignore_slots` | The standbys' copies would stay, and keep log and catalog rows for ever |
| Serve nothing while Patroni has such a slot | It stops the application for the sake of a consumer |

**Cost.** A permanent slot no longer survives a crash, even if its consumer had read nothing that was lost: only the consumer knows its position. The agents now make one change to Patroni's configuration.

**Later,** [direct consumers were barred](direct-consumer-outruns-the-agent.md) until the slot is judged.
The block was at first a temporary physical slot, which went with the agent's session.
The fix misses a primary that restarts while its agent is down, is never followed again, and logs over a segment for direct clients.

**Tests.** `TestLogicalSlotsOutliveAnUnseenSwitchoverButNoFailover` and `TestAnUnsafeSlotIsBlockedWhilePatroniKeepsIt` in `test/patroni`.
