# A direct connection got ahead of a replay

Status: fixed
Cases: none

**Found by** the developers, by reading, and since reproduced.

**How it showed.** A direct connection committed on a new primary before a replay had its locks again. The replay then committed too, over the other's row, from other rows than it had read, or with an id that had been deleted.

**Cause.** Only proxies wait for the replays, and the search of the WAL ended at the epoch's first barrier.

**Fix.** The agent [looks for such commits](../direct-connections.md) before it tells a replay that it was in time.

**Test.** `TestADirectCommitAheadOfAReplay` in `test/faults` and `test/patroni`.
