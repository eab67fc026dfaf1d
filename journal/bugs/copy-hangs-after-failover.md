# A COPY that the client never heard of swallowed its Sync

Status: fixed
Cases: `copy_hangs_after_failover`

**Found by** the tester of commits, a model. libpq got 40001 and no ReadyForQuery.

**Cause.** The proxy entered the COPY while its CopyInResponse was still held.

**Fix.** It takes no input until that has been given. Data that is sent ahead waits as long.

**Test.** `TestACopyThatWasNeverAnnouncedLeavesItsSync` in `internal/relay`.
