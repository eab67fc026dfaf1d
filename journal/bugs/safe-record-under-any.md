# The watermark under Patroni's `ANY 1`

Status: no bug
Cases: none

**Found by** a model, who feared that `safeRecord` takes one standby's position for safe under `ANY 1 (a, b)`, while Patroni may promote the other.

**Why not.** `quorumHas` ignores the rule's count. It takes the least position of all the named standbys, and gives none while one of them is missing. This was read, and the unit tests in `internal/observe/quorum_test.go` have that rule.
