# A consumer was sent a commit that was then lost

Status: fixed
Cases: `consumer_is_sent_a_lost_commit`

**Found by** a tester, which is a model. `pg_recvlogical` stored an order with its `COMMIT`, and the order's writer got 40001. The slot had the default options, the only kind before PostgreSQL 17.

**Cause.** Decoding shows a commit once it is flushed. The server holds back only a slot with `failover`, and the proxy passed streams straight on. It held a query's rows only in the modes in which commits do not wait, so `pg_logical_slot_get_changes` had the same fault.

**Fix.** Whatever a replication connection streams or reads waits until the quorum has the log that the primary had flushed when it came. On an ordinary connection, a statement that may decode is held as one that draws on an unknown sequence.

**Turned down.** To go by the position in each message, which would spare a consumer that is behind the wait. A transaction's rows have positions from before its commit, and are sent only after it.

**Cost.** One request for the frontier for each batch of a stream, also with `failover`. Up to 1 MB gathers meanwhile. Keepalives wait too.

**Left.** A direct connection to a server is held only if its slot has `failover`.

**Test.** The case, with a stream and five kinds of poll.
