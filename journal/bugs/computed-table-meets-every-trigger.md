# One trigger with free text gives every `INSERT INTO %I` 08007 at a failover

Status: no bug
Cases: none

**Found by** a tester, a model, as a lead, and since reproduced. A function ran `INSERT INTO %I` on a plain table. Another table had a trigger that spliced a text column into dynamic SQL. The function's open block got 08007 at a failover.

**Why it is no bug.** The table's name is known only inside the backend, so it may be the one with the trigger, and [free text may act outside the transaction](spliced-call-runs-twice.md). The error is true of what the proxy can know, and such work must never run twice. Quoting the value in that one trigger ends it. [The manual](../../docs/effects.md#free-text) now says so.
