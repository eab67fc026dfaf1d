# A running proxy ignored a new cluster whose epoch is lower

Status: fixed
Cases: `proxy_ignores_restored_cluster`

**Found by** a tester of the operator's tools, a model.

**How it showed.** One backup is founded as a cluster twice, with a switchover in between. A proxy that ran throughout gave 57P03 until it was restarted. Nothing was lost.

**Cause.** `apply` in `control/client/client.go` dropped an update of a lower epoch before it asked which cluster sent it.

**Fix.** Epochs are compared only within a cluster. A view names its cluster, and the relay [ends its sessions](../which-cluster.md#moving-to-another-cluster) when that changes.

**Tests.** `TestAClientFollowsOnlyTheClusterThatIsMeant` in `internal/control/client`, and `TestSessionsEndWithTheirCluster` in `internal/relay`.
