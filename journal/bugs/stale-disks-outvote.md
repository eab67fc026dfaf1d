# Stale disks, or one beside a node that could not start, outvoted a commit

Status: fixed
Cases: `two_old_disks`, `unstartable_node_votes`, D5

Found by the tester of the cluster side, a model.

**How it showed.** Of five nodes two came back from snapshots. Of three, one did, while the port of the only good copy was in use. An epoch opened without an acknowledged row, and the node that had it was rewound.

**Cause.** `covers` allowed for one stale disk at any size. And a node that had failed to start three times voted without a log, as that one disk.

**Fix.** An election goes ahead only if the absent voters and those that may have forgotten are no majority. Any minority may have forgotten, but only among
the restarted and the empty. A node that cannot show its log is absent, whatever keeps it from starting.

**Cost.** After a power loss a cluster of five or seven waits for every node, as one of three did already. It waited for four of five, and five of seven.
If one of them then has a database that does not start, the operator must mend it or empty it.

**Tests.** `TestNoMinorityOfOldDisksLosesACommit` fails on either old rule. Also `TestANodeThatCannotStartIsWaitedFor`.
