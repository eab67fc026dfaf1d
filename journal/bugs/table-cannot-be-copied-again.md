# A table that has lost its slot, and cannot be copied again, gets no more rows

Status: open
Cases: `table_cannot_be_copied_again`

**Found by** the fixer of [a table's lost slot](table-loses-its-slot.md), a model, as that fix's limit.

**Cause.** The table's worker drops its slot before it commits. If it is terminated just then, or a failover comes then while the agent is away, the subscription's slot may have passed changes that the table lacks.
The agent copies most tables again, but [not those that could lose rows by it](../../docs/subscriptions.md). They never count as ready, and `holdfast check` names them. A lone server that crashes there does the same.

**Attempts,** each tried by hand on PostgreSQL 18.

| Way | Result |
|---|---|
| Read the missing changes from a copy of the subscription's slot, from the table's own position | The server begins at the confirmed position all the same, although `restart_lsn` was early enough. The row did not come |
| Make a spare copy of that slot while a table is being synchronised | `DROP SUBSCRIPTION` left it on the publisher, where it keeps all log. The agent cannot log in there any more by then |

**Why the missing slot proves nothing.** Only a worker that has caught up drops it, and the apply worker waits for that one. So a copy of the subscription's slot would be right if the primary was lost just then.
But it would skip rows if the worker was terminated first, and the apply worker went on. Neither that abort nor passing over a change commits anything, so the standbys' log can be the same in both histories.
Only a process on the old primary can tell them apart, and the agent is that process.

**Reviewed** by a reviewer of the tests, a model. Agreed: the publisher no longer offers those changes, and the table is reported and never counts as ready.
