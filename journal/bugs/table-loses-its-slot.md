# A failover at the end of a table's first copy can leave it without rows

Status: fixed
Cases: `first_table_sync_hangs`, `table_sync_hangs_without_agent`, `busy_table_misses_changes`, `recopy_loses_archived_rows`

**Found by** the developers, by reading, and since reproduced.

**Cause.** The table's worker drops its slot on the publisher before the standbys have the table's new state. Its successors ask for that slot for ever, and the apply worker passes over the table's rows.

**The first fix** is in `postgres/tablesync.go`. While a new primary's workers are hushed, its agent copies the subscription's slot under the missing name, and PostgreSQL catches the table up by itself.

**Wrong guess.** A copy made without a check, after one more row had been confirmed, gave a table that was ready and lacked that row. So the copy must not begin after the position up to which the table is known to be whole.
Its origin gives one, which is enough on a quiet publisher. For a busy one, the finishing worker's own position is written to `srsublsn` in the barrier of [the turnstile](terminated-worker-confirms.md), which it passes just before it drops the slot.

**A leak.** In a run of failovers during the first copy of 100 tables, two finished on the new primary while the agent looked, and got slots that nobody dropped. It now locks each table's row meanwhile, which a worker changes before the drop.

**What the first fix missed.**

| When | Why | Fix |
|---|---|---|
| The owner is no superuser, or the string has `hostaddr` or names the server's files | The agent logged in itself, with its own driver, files and identity | The server logs in, through the module `dblink` (`publisher.go`). Where the subscription requires a password, that function runs as the owner |
| The agent restarts during a slow login, or the quorum or the brake changes | The hush was in the agent's memory, and any other write of `role.conf` lifted it | That file is the only record (`hush.go`). A new agent that finds the line commits a barrier, mends the slots and lifts it |
| The publisher does not answer at once | There was one try | It is tried every second for 30 s |
| With `disable_on_error` | A failing worker would have passed for a finishing one | A failing one has a lock on `pg_subscription` when it comes to the turnstile |
| The worker finishes after its postmaster alone has died | The last turnstile opened, since no next one could log in | It stays shut while the server's port refuses connections |
| Under Patroni | Nothing looked | The agent does when an epoch opens, which is early enough if the publisher has written nothing since |
| Under Patroni, the publisher writes before the epoch opens | The new primary's worker confirmed at once. A hush is a setting, and one that a standby had beforehand would stop its acknowledgements too. A standby can take no lock that a worker waits for | It can be ready to. While a table is being synchronised, a session on each standby looks every millisecond whether recovery has ended, and then queues at a turnstile (`earlyturnstile.go`) |

**Cost.** After a failover during a first copy, one login to the publisher for each such table. If that fails or hangs, the subscriptions report nothing for up to 30 s.

**What that left.** In each of these the table stayed as before:

| When | Why |
|---|---|
| Under Patroni, on a busy publisher: the new primary's agent is down, or that session gets no CPU while two processes start | The worker is first |
| On a busy publisher: in a subscription's first 0.1 s, or while the agent restarts. `table_sync_hangs_without_agent` showed it | No turnstile stands, so nothing says how far the table is whole |
| The worker is terminated just after the drop | The apply worker goes on, as on a lone server |

Writing state `s` in the turnstile's barrier would need neither a hush nor a login. It was argued and turned down: a failover just before the drop would leave a slot that fills the publisher's disk,
and the apply worker would change the table's row while its worker still does.

[The gate](../log-gate.md) could hold a worker's first line until a turnstile stands, but every subscription would then stop while its agent is down.
A spare copy of each table's slot, made at the turnstile, would need no note. But it too needs the agent, and one that a `DROP SUBSCRIPTION` leaves behind fills the publisher's disk. Both were argued.

**The second fix** needs nobody to be there at the time, since the publisher still has the rows. `postgres/undocopy.go` undoes the first copy and sets state `d`, and PostgreSQL copies the table again.
A primary's agent looks every second for tables whose workers keep failing, so this also covers a slot that goes without a failover. The hard part is which rows to delete:

| Way | Verdict |
|---|---|
| Empty the table | Argued. It loses rows that the subscriber wrote, or another subscription |
| Compare with the publisher, and merge | Argued. It repeats column lists, row filters and permissions, and cannot tell a missed delete from a row of the subscriber's |
| The rows with the `xmin` of the state's row | Argued. That is the copy, but not what the worker has applied since, and the note overwrites it |
| **The rows whose commit names the table's origin** | Built. `pg_walinspect` reads the log backwards to the commit that also changed the state. The origin's number is reused, so it must stop there |

With 200,000 rows, a writer on the publisher, the agent stopped and the worker terminated at the drop, the table was ready 1.0 to 1.6 s after the failover in four runs on 15 and 18, and equal to the publisher's.
The copy of the slot is still tried first, since it never shows the table without its rows.

**Wrong guess: that the publisher still has the rows.** A tester, a model, published only inserts, as for an archive, and purged a row on the publisher. The second copy lost it. It also gave new values to a serial column of the subscriber's own, so that a foreign key dangled.
No release had that. A table is now copied again only if every kind of change and every stored column is published.

**Limits.** [The manual](../../docs/subscriptions.md) lists the tables that the agent leaves alone, with an error. Nothing is deleted there, and the table never counts as ready.
A row of the subscriber's that is exactly 2³² transactions older than one of the worker's would be taken for the worker's.

**Tests.** `TestATableThatHasLostItsSlotCatchesUp` in `internal/agent`. In `internal/agent/postgres`: `TestWorkersAreHeldFromAPromotionThatSomebodyElseMakes`, `TestATableThatIsFinishingGetsNoSlot`, `TestATableThatHasMissedChangesIsCopiedAgainAndKeepsOtherRows`, `TestASlotIsMendedByTheLoginThatAWorkerWouldMake`,
`TestAHushOutlastsItsAgentUntilTheSlotsAreMended`, `TestAWorkerThatFailsDoesNotPassForOneThatHasCaughtUp` and `TestATurnstileStaysShutWhenThePostmasterAloneDies`. In `test/patroni`: `TestSettingsAreComparedAndSubscriptionsWait`.
