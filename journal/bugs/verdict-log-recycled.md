# A long write gets 08007 because the log from its start is gone

Status: open
Cases: `verdict_log_recycled`

**Found by** the tester of load, a model. An `INSERT` outside a block ran while others logged more than `wal_keep_size`. After a crash it got 08007 at once, beside a healthy primary. Nothing is lost or doubled.

**Cause.** Such a statement's marker goes out with it, so the search for its commit starts where the log stood then. No node keeps the log for requests that are under way.
A block's marker goes out with its `COMMIT`.

**Not tried.** Every node would have to keep the log from the oldest request of any proxy, which takes a new report and a bound for the disk.
Starting at the oldest log that is left would be a guess, and a wrong one would run a write twice.

**Test.** An expected failure in `test/known`.
