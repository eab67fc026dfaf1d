# A failover strands a subscriber's first synchronization of a table

Status: open
Cases: `TestTransactionsArriveWholeThroughFailovers`

**Found by** [run 10 of CI](../ci-runs.md). The test gave up waiting until the subscription had a new event. The same code had passed in run 9.

**Cause**, from the subscriber's log. The first crash came 0.47 s after the table synchronization worker had started, which got "error while shutting down streaming COPY".
Its successors got `replication slot "pg_16394_sync_16386_..." does not exist`, and workers still failed 90 s later. The test had seen an event arrive, but the table was not yet ready.

**Left to try.** To carry such slots to the standbys, with a case that forces the moment. This test should also wait for `srsubstate = 'r'` before its first fault.
