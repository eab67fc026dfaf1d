# A loss of power dropped the primary's logical slots

Status: fixed
Cases: `power_loss_drops_logical_slot`

**Cause.** [A crashed primary](../crashed-primary.md) was always suspected of an old log, so a standby won, and slots do not follow.

**Fix.** Neither a loss of power nor a snapshot parts a log from tables on the same file system. So a primary that has slots of the user's wins a tie if its log is there, and its last segment is no copy.
A copy either has a time of change that was set back, or gives the log's stamp a new one. Its pages and [emptied files](old-log-wins-alone.md) are checked all the same.

**Left.** With `pg_wal` or a tablespace on another file system a standby still wins, and the consumer is told that its slot is gone.

**Test.** `TestALossOfPowerKeepsThePrimaryAndItsLogicalSlots` in `internal/agent`.
