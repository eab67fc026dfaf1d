# A stopped clock gives a stale read

Status: open
Cases: `stopped_clock_reads_stale`, D18

**Found by** the developers, by reading, and since reproduced. After a failover, a proxy that had been paused with the former primary answered a read without an acknowledged row.

**Cause.** The host's monotonic clock stopped with it, so [a lease](../lease-at-send.md) outlives its epoch.

**Not tried.** It needs a round of the quorum for each read, in place of a lease. `CLOCK_BOOTTIME` would count a suspension that the kernel knows of, but not a pause by a hypervisor.

**Test.** An expected failure in `test/known`. A time namespace cannot stage it, since its offset is fixed once a process has entered, so the case preloads a clock into that one proxy.
The proxy must also get no packets meanwhile: one that is only sent SIGSTOP finds the new epoch in its socket, and answers rightly. The case does not show the other effect, a commit that is shown and then lost.
