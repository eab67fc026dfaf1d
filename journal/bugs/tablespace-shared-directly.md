# A direct connection, or a network file system, let nodes share a tablespace

Status: fixed
Cases: none

**Found by** the developers: it is what [the proxy's refusal](tablespace-shared-by-nodes.md) left.

**Cause.** No proxy sees a direct connection, and separate hosts can have the same directory mounted.

**Fix.** `postgres/unshared.go`. Where nodes see the same mounts, the primary's `pg_tblspc` is read-only, so the statement fails before it logs anything.
Elsewhere a standby stops when another member's stamp appears or is renewed in its tablespace, and does not start while that is there. A stamp that a copy brought along does not change, and is ignored.

**Cost.** On one host, a base backup has a read-only `pg_tblspc`. If most standbys stop, commits wait for the operator.

**Left.** The stamps are too late for separate hosts, which have [a fix of their own](tablespace-shared-by-hosts.md).

**Tests.** `TestNodesOnOneHostGetNoTablespace` and `TestAStandbyStopsWhenAnotherNodeStampsItsTablespace`.
