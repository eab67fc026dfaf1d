# After its keeper's death, a container's signals missed the proxy

Status: fixed
Cases: none

**Found by** a model, while it checked the manual's claim that a keeper's death ends a container. That was outdated: the first process is an init, and no connection closes.

**How it showed.** While a pinned session kept the old worker, SIGTERM ended that worker alone. The container ran on until it was killed, with no drain.

**Cause.** The init passed signals to its own children, and the new keeper is the old worker's child.

**Fix.** It finds the keeper that stands in, and waits for one that is still starting.

**Test.** `TestAContainerOutlivesItsKeeperAndStillStops` in `test/kubernetes`.
