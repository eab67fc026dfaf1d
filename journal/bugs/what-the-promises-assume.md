# A stopped clock gave a stale read

Status: fixed
Cases: `stopped_clock_reads_stale`, D18

**Found by** the developers, by reading, and since reproduced. After a failover, a proxy that had been paused with the former primary answered a read without an acknowledged row.

**Cause.** The host's monotonic clock stopped with it, so [a lease](../lease-at-send.md) outlived its epoch.

**Fix.** A reply waits for [a round of the voters](../rounds.md), which uses no clock. `CLOCK_BOOTTIME` would count a suspension that the kernel knows of, but not a pause by a hypervisor.

**Tests.** `TestNoReplyLeavesOnceTheStandbysHavePromisedALaterEpoch` and `TestPromisesHoldWhileRepliesWaitForRounds` in `internal/relay`, and the case. A time namespace cannot stage it, since its offset is fixed once a process has entered, so the case preloads a clock into that one proxy.
The proxy must also get no packets meanwhile: one that is only sent SIGSTOP finds the new epoch in its socket, and answers rightly. 

**The other effect** was a commit that is shown and then lost, by a proxy that still believed in its leave not to hold replies. The primary's agent now waits until each such proxy has read an answer without it, or has lost its backends (`control/server/unheld.go`).
A paused proxy so delays a statement that commits by itself by up to 3 s, in place of a lease. `TestNothingUnsafeIsShownWhileASilentProxyHasBackends` in `internal/control` holds that.
An agent that has just restarted knows only the proxies that it has answered itself, and gives the others a second by its own clock.
