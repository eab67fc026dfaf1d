# A Describe bars an isolation level

Status: open
Cases: `describe_bars_an_isolation_level`

**Found by** a tester, a model. After `PREPARE p AS SELECT 1 FROM t`, a batch that describes `p` and runs `BEGIN ISOLATION LEVEL REPEATABLE READ` can get 25001.
It passes directly, and if the Describe has its own Sync. Commit e453cbd did it in one run of two.

**Cause.** Probably the proxy first parses `p` on a backend that lacks it, which takes a snapshot. No fix was tried.
