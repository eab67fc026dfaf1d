# A statement can send another server rows that a failover then loses

Status: open
Cases: `dblink_sends_unsafe_rows`, D17

**Found by** the developers, and since reproduced. Under a flood of single writes, a statement copied a table by dblink. After a failover the cluster lacked 23 of those rows.

**Cause.** In the `async` [commit mode](../commit-mode.md) the primary shows a commit before the standbys have it. The proxies hold their replies, but not what a statement sends by itself.

**Not tried.** A statement that acts outside its transaction could keep the mode at `sync` while it runs, as an [exposure](../cut-waits.md) keeps replies held.

**Test.** An expected failure in `test/known`.
