# LISTEN took effect before its commit

Status: fixed
Cases: `notification_from_before_listen`, `listen_in_a_prepared_transaction`

**Found by** the tester of clients, a model. A block got what was notified between its `LISTEN` and its `COMMIT`, and could be prepared.

**Cause.** The hub collects from the statement on, so that nothing is missed, and all of that was delivered. The session's own backend never heard of the `LISTEN`.

**Fix.** The commit of a session's first `LISTEN` waits for a round trip of the hub's, and drops what has come. It waits for a second at most, since it may hold a lock that the hub needs.
`PREPARE TRANSACTION` is sent behind a `NOTIFY`, which the server refuses in the same words.

We first did so for every new channel. The recorded transcripts showed that PostgreSQL does give those to a session that was listening already.

**Cost.** One or two round trips when a session begins to listen.

**Test.** `TestAFirstListenCountsFromItsCommit`; `test/known/fixed/listen_in_a_prepared_transaction.py`.
