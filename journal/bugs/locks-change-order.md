# A failover changed the order of locks across proxies

Status: fixed
Cases: D49

**Found by** CI, where `pgbench` hung. A waiter took a row before its holder had been replayed, so a program with both connections on one thread stalled for 9.5 s.

**Cause.** Replays went first only within each proxy, and for 300 ms at most.

**Fix.** They [go first across the fleet](../replay-order.md), and one that is late gets 40001 at once. Other work waits 13 to 53 ms longer at a failover, or 250 ms beside a frozen proxy.

**Test.** `TestReplaysAcrossTheFleet` in `test/faults`, and `TestReplaysHaveTheStartOfAnEpoch` in `internal/control/server`.
