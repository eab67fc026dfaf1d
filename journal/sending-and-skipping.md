# Statements that send rows elsewhere, and commits that skip the standbys

**Problem.** `copy_passes_on_a_lost_commit`: a `DO` block turned `synchronous_commit` off and committed. Another session exported the row by `COPY TO PROGRAM`, and a failover lost it.
A proxy can hold replies, but not what a statement sends by itself. Of eight ways to turn the setting off, four lost a row on ea48181: a plain `SET LOCAL`, a computed name, free text, and free text in an earlier statement of a pinned session.

| Option | Verdict |
|---|---|
| Keep the setting from being changed | Any role may set it, and PostgreSQL has no hook between a procedure's `SET` and its `COMMIT` |
| Keep senders from every exposure | A signal would wait for the statement that it is meant for, and every procedure that commits would wait for every foreign table |
| Keep them only from a change that the analysis sees | Free text passes it by |
| Keep them from whatever may change it | Code that cannot be read may both send and skip, so no two such procedures could run together. Parallel batch jobs would get 57P03 |
| **The same, but unread code is not at odds with unread code** | Chosen. What is left takes hidden text on both sides |

None of these was timed. The agent grants the two kinds of exposure in the order of their coming, so neither starves. A backend that has a turn passes those who wait, since they may be waiting for it.
A statement that is of both kinds takes the turn for both at once; with two requests, two such statements each got one and would have waited for the other.
The first sender after a skipping commit also waits for a barrier, since that commit can be over and still unsafe.

**Cost.** A procedure that commits and splices free text waits for open transactions on foreign tables, and they for it, and either gets 57P03 after 9.5 s. Nothing else pays.
A tester showed that this was too wide: `CALL purge('t')`, which splices a table's name, shut out every foreign table of the cluster, and waited for itself when dblink called it in another database.
So turns are within a database, and free text that is in plain sight among the client's own arguments takes none. That was meant to free `purge` too, and does not: a name that is spliced unquoted is not taken to be in sight.
To go by the text's constant start would free it, but a spliced `; SET` would then pass. So it stays, as `batch_job_shuts_out_foreign_tables`.

**Free text on both sides** was then shown to lose a row (`free_text_passes_on_a_lost_commit`). So in a database that has `dblink`, a foreign table or other code that acts outside, free text counts as seen to send, and two procedures that commit and splice it take turns.
Elsewhere they still run together, since most databases have nothing to send by.

**Left.** Free text can be a `COPY TO PROGRAM` in any database, and code in another language can both send and skip. Turns for those would be turns for all parallel batch jobs. On a server without the gate, a cancelled wait can still be passed on. So can a change to a shared catalog, such as a new role, by a sender in another database.
