# A large result piled up while it waited for the catalog

Status: fixed

**Found by** the relay's simulation, in one of 1,500 schedules, and explained by a tester of a worker's recovery, a model. A client was given 2 MB at once, where the bound is 1.5 MB. The workers' deaths in that schedule were not the cause.

**Cause.** `mayPassPart` pauses a backend until the catalog has been refreshed. `wakeRejudging` resumed it at every sweep, refreshed or not, and each time one more read was added to the held reply.

**Fix.** Once 1 MiB is held, the backend stays paused until the refresh has ended.

**Not covered.** After a second it is read at each sweep as before, in case the refresh waits for a lock that the statement has.

**Cost.** Such a statement can take a second longer.

**Test.** The scene "a large result waits for a slow look at the catalog" in `internal/relay/simulation`. Five of its 75 schedules fail without the fix.
