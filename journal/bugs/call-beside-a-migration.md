# A CALL that commits got 2D000 beside a migration

Status: fixed
Cases: `call_beside_a_migration`

**Found by** a tester, a model, with the checker of clients' records, twice in ten runs or so.

**Cause.** The prelude gives a statement that may commit all that it needs, in a transaction of its own. It goes by the analysis at the batch's first message.
If a change of its table is announced between that and the Bind, the statement may do anything, so the backend's sequences are cleared and settings are lent, just ahead of the Bind.
PostgreSQL 18 takes what follows an Execute for a block. The proxy itself leaves such a gap when it has a backend describe a statement that it has just prepared there.
The case gives the same error by that way. The two original failures left no record of the proxy's statements, so that they took it is inferred.

**What did not find it.** DDL between the Bind and the Execute. A build that logged each statement of the proxy's ahead of the `CALL`, with 60 callers for 70 s.

**Fix.** `stillFirst` looks at what has been sent, and not at the reason: if anything of the proxy's has run in the transaction, the batch starts over, once, with a prelude that gives all.

**Seen on the way, by reading.** The loan of `currval`'s values to such a statement ended with a Sync. Had that prelude failed, the server would have run the statement, and the proxy would have run it again.
It now ends with a `COMMIT`, as the other preludes do.

**Left.** A session that is tied to its backend cannot start over, and a second change can meet the second attempt. Both get 2D000, with nothing committed.
