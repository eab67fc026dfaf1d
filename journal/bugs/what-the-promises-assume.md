# A stopped clock could break a promise

Status: open
Cases: D18

**Found by** the developers, by reading. It has not been seen.

**Cause.** A read could be stale after a host was paused. Its monotonic clock stopped too, so [a lease](../lease-at-send.md) outlives its epoch.

**Not tried.** It needs a round of the quorum for each read, in place of a lease.

**Test.** None. It would take a hypervisor.
