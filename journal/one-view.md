# One view of the fleet

## The problem

Each console and each `pg_stat_statements` showed one process. After `PAUSE` on a port that two proxies shared, 9 of 12 writes went through.
The primary's `pg_stat_statements` lacked the 99% of reads that standbys had served, and at a light load its nine most called statements were Holdfast's.

## A pause for every proxy

| Option | |
|---|---|
| The console dials the other proxies | They may share its port, and it has no login for them |
| A pause in the cluster's record | It would hold for a proxy that starts later. But it outlives every process, and can be lifted only while a majority is up |
| The poll by which proxies already take a census | Chosen. It fails unless each linked proxy answers, and an earlier release is known by the field that its answer lacks |

The order is sent once, and later polls only ask. Repeating it would have overridden another console's `RESUME`.
Under `reuse_port` nobody can choose a console, so there the plain commands reach the port's proxies. Otherwise they stay local, since pausing one proxy is a way to look at it.

## Statements

Summing within SQL, as for the other statistics, would have carried every text through the agents at each query. `holdfast top` reads the nodes itself, and adds nothing to the relay.

The proxy's statements run as the client's role. A comment in each would mark them exactly, but would add bytes to every packet, and the module keeps only the first text of a shape.
So they are told by their style, which can take in an application's query of the catalog.

## Counters

Counts on a pool would fall when it is dropped, so they are kept apart, for at most 1,000 pairs of database and user. A request pays two additions.
The archive and the slots are read at a scrape, and not with the status, which is asked for far more often.
