# A failover at the end of a table's first copy can leave it without rows

Status: open
Cases: `first_table_sync_hangs`

**Found by** the developers, by reading, and since reproduced.

**Cause.** The table's worker drops its slot on the publisher before the standbys have the table's new state. Its successors ask for that slot for ever, and the apply worker passes over the table's rows.

**Fixed for the usual subscription,** in `postgres/tablesync.go`. While a new primary's workers are hushed, its agent copies the subscription's slot under the missing name, and PostgreSQL catches the table up by itself.

**Wrong guess.** A copy made without a check, after one more row had been confirmed, gave a table that was ready and lacked that row. So the copy must not begin after the position up to which the table is known to be whole.
Its origin gives one, which is enough on a quiet publisher. For a busy one, the finishing worker's own position is written to `srsublsn` in the barrier of [the turnstile](terminated-worker-confirms.md), which it passes just before it drops the slot.

**A leak.** In a run of failovers during the first copy of 100 tables, two finished on the new primary while the agent looked, and got slots that nobody dropped. It now locks each table's row meanwhile, which a worker changes before the drop.

**Cost.** After a failover during a first copy, one login to the publisher for each such table. If that hangs, the subscriptions report nothing for up to 30 s.

**Left.** In each of these the table stays as before, and `holdfast check` names it:

| When | Why |
|---|---|
| The owner is no superuser, which the case shows | The agent would log in with its own files and identity, wherever that owner says |
| The agent cannot log in, as with `hostaddr` or a key file that only the server can read | It does not use the server's libpq |
| On a busy publisher: in a subscription's first 0.1 s, or with `disable_on_error` | No turnstile stands yet, or a failing worker would pass for a finishing one |
| On a busy publisher, the worker finishes after its postmaster alone has died. Seen once, in runs of repeated failovers during first copies | The last turnstile has opened, since no next one can log in. Keeping it shut until the server's processes are killed would close this, and was not built |
| Under Patroni | Nothing hushes the workers |
| The worker is terminated just after the drop | The apply worker goes on, as on a lone server |

**Test.** `TestATableThatHasLostItsSlotCatchesUpUnlessItHasMissedRows` in `internal/agent`, and `TestATableThatIsFinishingGetsNoSlot` in `internal/agent/postgres`.
