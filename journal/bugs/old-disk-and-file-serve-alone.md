# A node with the disk and the file of a cluster of one served alone

Status: fixed
Cases: `old_disk_and_file_serve_alone`

**Found by** the developers, while [fixing the same with a current file](forgotten-promises.md).

**How it showed.** The node opened an epoch by itself, showed old rows and took writes, while the other members were up and calling it.

**Cause.** It had no address of theirs, so it asked nobody, and it made nothing of their messages.

**Fix.** `cluster/stranger.go`. Each message says whether its sender is a voter. A node that hears from a voter whom its record lacks resigns and claims nothing, until its record has that voter.
The others call every 50 ms, and a server starts no sooner than 300 ms after its agent. The record also has a number from its founding, so that a cluster that was founded anew ignores its former members.

**The node can do nothing** for the time in which no other member reaches it. Its disk, its file and all that it hears are then those of a real cluster of one after a restart, which must serve.
A rule that made it wait would keep every cluster of one down after a restart, and a mark written as the cluster grows is lost with the disk.
A mark outside the disk, as in `/dev/shm`, is lost with the host's power.

**The proxies refuse it.** [Their credential names the voters](../which-cluster.md), and a running proxy also knows those that it has seen. The case now issues the credential again after the cluster has grown, as the manual says to.
If the credential has gone back too, nothing anywhere differs from the past.

**Cost.** Two fields in a message and one in the record, which an earlier release ignores. If an earlier release founded a cluster anew, a former member that still runs stops it.

**Tests.** `TestADiskAndAFileFromAClusterOfOneServeOnlyUntilALaterMemberIsHeard` and `TestAClusterThatIsFoundedAnewIgnoresItsFormerMembers`; `TestAClientFollowsOnlyTheClusterThatIsMeant` in `internal/control/client`, and `TestACredentialNamesItsCluster` in `test/cli`.
