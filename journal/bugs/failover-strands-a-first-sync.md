# A failover stranded a subscriber's first synchronization of a table

Status: fixed
Cases: `failover_strands_a_first_sync`

**Found by** [run 10 of CI](../ci-runs.md), where `TestTransactionsArriveWholeThroughFailovers` crashed the primary 0.47 s after a table's worker had started.
Its successors got `replication slot "pg_16394_sync_16386_..." does not exist` for ever.

**Cause.** A subscription with `failover` gives its tables' slots that option too, so the standbys do copy them. But a small table's copy was committed before any standby had the slot, and from then on the subscriber cannot do without it.

**Fix.** `proxy/firstsync.go`. A proxy holds the `COMMIT` that ends the copy until the primary's agent sees the slot on each voter that streams. If the primary is lost meanwhile, the subscriber begins the table again.
A standby that has lacked some slot for 5 s is not waited for. That time is now kept for each slot, since each new table's slot used to restart it.

**Rejected.** To hold the answer to the drop of the slot until the standbys know of it. A subscriber whose drop has happened unanswered is stranded, so that would widen the worse gap to spare a leftover slot.

**Cost.** A small table's first synchronization waits for two looks at the slots, which come every 0.1 s, and at most 10 s.

**Limits.** The worker drops its slot before it commits, so a connection that breaks between the drop and its answer strands the table. That is so with any publisher, which cannot learn whether its answer arrived.
A subscriber that connects straight to a server is not held. A crash just after the drop can bring the slot back.

**Test.** The case left the table in state `f` before the fix. The tests in `test/streams` count only the lasting slots, so a fault may fall in a first synchronization. `TestFaultsFallInFirstSynchronizations` has eight tables under way at each fault.
