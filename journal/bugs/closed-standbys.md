# A standby that took no connections was never heard of

Status: fixed
Cases: `prepared_batch_blocks_restart`, `closed_standby_never_cloned`

**Found by** the tester of the cluster side, a model. After a power loss with a large prepared transaction, no client got in. A standby that left during a batch job stayed "catching up".

**Cause.** Such a standby streams, but refuses the query that would say so. The primary then withheld its lease, and the standby's agent assumed that all was well.

**Fix.** The primary's own list of senders speaks for it, to both. If it is not listed and its log may be too old, it is detached to find out, and asks to be rebuilt.

**Cost.** The primary's status query reads `pg_stat_replication`.

**Tests.** `TestClosedStandbysMakeAQuorum` and `TestAClosedStandbyThatIsTooFarBehindIsRebuilt` in `internal/cluster`.
