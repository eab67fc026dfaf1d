# A subscription's waiting commit made a clean shutdown fail

Status: fixed
Cases: `subscription_makes_a_stop_lose_unlogged_rows`

**Found by** the developers, as a known limit. With the standbys stopped first, the shutdown was ended after a minute, which emptied the unlogged tables. Without the rewrite it would have met every stop of such a cluster.

**Cause.** The gate lets a held commit go only once it has closed that process's connection, and knew only a client's. Closing the publisher's too was not enough: the agent had itself stopped the worker, until a barrier that the gate held because of that worker.

**Fix.** The gate closes all of a process's stream sockets. The shutdown begins by doing so for every session, and then continues them all.

**Test.** The case.
