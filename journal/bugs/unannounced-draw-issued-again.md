# A value drawn by an unannounced definition was issued again

Status: fixed
Cases: `unannounced_draw_issued_again`

**How it showed.** A direct connection disabled the event trigger, and gave a column a `nextval` default. With replication stalled, a block inserted a row and was shown id 1. After the failover another client got 1.
A replaced view or function did the same, and so did a value in an error, a notice or the start of a large result.

**Cause.** A block was [checked only at its end](../own-statements.md). Until then the proxy went by the old definition, and knew of no draw to wait for. An error, a notice and a large result had never waited for the check.

**Fix.** Once a transaction has run a write, a function or a view, it is given no rows before a check. That check is a column of the statement that reads the xid or a sequence, where there is one.
Output that cannot wait for a check waits for the quorum, as after a known draw.

**Not covered.** A table that such DDL replaces with a view which draws, and an error of a proven read outside a block. The first would take a check after every read. [The promises](../../docs/promises.md#what-they-assume) say so.

**Test.** The shown values of `TestReplaysAcrossTheFleet` in `test/faults`, in eight forms.
