# Stopping `holdfast up` on busy cores caused a failover, which dropped a logical slot

Status: fixed
Cases: `restart_drops_logical_slot`

**Found by** that case, which failed in 3 of 9 runs on four crowded cores.

**Cause.** The standbys' logs showed an election during the stop, after the primary had gone. `up` signals the agents one after another, and the primary came first.
Agents run at a higher priority, so `up` probably got no CPU between two signals; that was not measured.

**Wrong guess.** That the election after the start had not waited for the former primary.

**Fix.** The standbys are signalled first. A primary that has been alone for a while still wins after the start. It costs nothing, and 9 of 9 runs then passed.

**Tests.** The case, and `TestThePrimaryIsToldLastOfAStop` in `internal/local`.
