# A sequence value that left without a reading was issued again

Status: fixed
Cases: `sequence_value_in_large_result`, `rolled_back_value_issued_again`

**Found by** the tester under load, a model, and in part by the developers. With replication stalled, a client was shown a value in a large result, in a notice, by `currval` after a rollback,
or in a request that failed or rolled back. After the failover another client drew the same one.

**Cause.** [The seal](../sequence-seal.md) held a reply only at its end, and only after reading the sequence in the same transaction. Output that left earlier, and a request that left no reading, escaped it.

**Fix.** All output passes one place, where it is held until the quorum has the log of that moment if any draw is unread or unsealed. Notices and errors count as showing a value.
A transaction that ends without a commit waits in the same way, because `currval` outlives it. The built-in database logs its counters whenever it is asked for the end of its log.

**Cost.** An error after a draw, such as a unique violation on a table with a serial column, waits about as long as a commit, and for as long as the standbys are stalled. So do a notice,
each megabyte of a large result, and a `ROLLBACK` whose values are neither sealed nor reserved.

**Test.** The steps on shown values of `TestReplaysAcrossTheFleet` in `test/faults`, on 15, 18 and the built-in database.
