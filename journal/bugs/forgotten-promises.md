# A restarted node took its own disk's word for what it had promised

Status: fixed
Cases: `old_disk_revives_primary`, `old_disk_from_one_node`, `empty_node_votes_as_trusted`

Found by the testers of the cluster side and of the operator's tools, both models.

**How it showed.** A standby came back from a snapshot, and gave a replaced primary its majority back. A snapshot from when the cluster had
one node opened alone, and the others were rewound to it. An emptied node that held the only etcd member voted as trusted. Each lost acknowledged rows.

**Cause.** A restarted node read the record from etcd, and took it to stand in for every promise that it had forgotten. But the embedded etcd lies on the same disks, and forgets with them.

**Fix.** `cluster/recall.go`. A restarted node takes part in nothing until it has the promises and the records of enough others, by the rule of an election.
If no running voter vouches for the list of voters, it also asks the nodes that its file has and its record has not. The question is a `Poll`, which an agent of 3599dc4 answers too.
Records are ordered by their claim first, since a forgetful etcd goes on counting versions. An etcd member whose data is from before a voter joined
could be a majority by itself, so no answer of it is used, and it leaves and joins anew.

If the configuration is as old as the disk, the node serves [until a later member reaches it](old-disk-and-file-serve-alone.md). The others then refuse its record, which has never heard of them,
so they keep their data and wait for the operator.

**Ways not taken.** Keeping the promise in `/dev/shm` would spare a restart without a reboot, but is wrong for a disk that has been on another host meanwhile.
Replacing the etcd member of every node that missed an election would weaken etcd after each ordinary failover.

**Cost.** One round trip at an agent's start. With one node of three down, another whose agent and server both restart now waits for it, and so does the cluster.
Nothing tells that restart from a snapshot taken before the two elected a primary. A restart of only the server, or only the agent, waits for nobody.

**Tests.** `TestNoMinorityOfOldDisksLosesACommit` gives each simulated host a copy of the store on its disk, and fails at its seventh schedule on the old rule.
Also `TestADiskFromAClusterOfOneWaitsForTheNodesThatAreListedNow`, `TestNobodyFollowsANodeThatHasGoneOnAloneFromAnOldDisk`, `TestAnEmptyNodeIsNotSparedBecauseTheStoreForgotWithIt` and `TestAnEtcdFromBeforeTheClusterGrewIsNotUsed`.
`old_disk_from_one_node` was run from a copy that also writes the proxy's credential.
