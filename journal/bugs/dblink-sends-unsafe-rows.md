# A statement could send another server rows that a failover then lost

Status: fixed
Cases: `dblink_sends_unsafe_rows`, D17, `copy_passes_on_a_lost_commit`

**Found by** the developers, and since reproduced. Under a flood of single writes, a statement copied a table by dblink. After a failover the cluster lacked 23 of those rows.

**Cause.** In the `async` [commit mode](../commit-mode.md) the primary shows a commit before the standbys have it. The proxies hold their replies, but not what a statement sends by itself.

**Fix.** A statement that acts outside its transaction opens a second kind of [exposure](../cut-waits.md). The agent grants it once the mode is `sync`, and keeps it so until the transaction ends. No reply is held for it.

**Cost.** Each such transaction pays a round trip to the agent, and in `async` the closing of the mode. A cluster that uses foreign tables all the time stays in `sync`.

**Later** such a statement came to [take turns](../sending-and-skipping.md) with any that may turn `synchronous_commit` off. It does not with a signal, which would wait for the very statement that it is meant for; the gate keeps that from ending a wait.

**Test.** `TestCommitsWaitForAsLongAsAStatementSends` in `internal/control`, and `TestAStatementThatSendsWaitsForEveryCommitToWait` in `internal/relay`.
