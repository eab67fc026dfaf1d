# `PAUSE ALL PROXIES` succeeded beside a proxy that went on writing

Status: partly fixed
Cases: `pause_all_misses_a_stalled_proxy`, `pause_all_misses_a_proxy_between_workers`

**Found by** a tester (a model). A proxy was frozen for 4 s, the command succeeded, and that proxy then committed a write.

**Cause.** The order is a poll of the linked proxies, and one that has been silent for 3 s is no longer among them.

**Fix.** Every agent remembers the proxies that it gave up while their links were open, and an order fails with 55000 and their names. Telling such a proxy of the pause on its return was the other way, but that agent may be gone by then, and nobody would be told.
A second tester found the same just after a worker's death, so an order now waits up to 3 s for a proxy whose link has ended.
The cost: for 10 minutes after a proxy's host is lost, the command gives an error, though it pauses the others.

**Left.** A proxy that is silent for longer, or since before the primary's agent started, is taken for one that starts later, which no pause holds.

**Test.** Those cases, in `test/known/fixed`.
