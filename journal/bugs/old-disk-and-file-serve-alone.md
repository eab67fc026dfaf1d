# A node with the disk and the file of a cluster of one served alone

Status: open
Cases: `old_disk_and_file_serve_alone`

**Found by** the developers, while [fixing the same with a current file](forgotten-promises.md).

**How it showed.** The node opened an epoch by itself, showed old rows and took writes, while the other members were up and calling it.

**Cause.** It had no address of theirs, so it asked nobody, and it made nothing of their messages.

**Fix.** `cluster/stranger.go`. Each message says whether its sender is a voter. A node that hears from a voter whom its record lacks resigns and claims nothing, until its record has that voter.
The others call every 50 ms, and a server starts no sooner than 300 ms after its agent. The record also has a number from its founding, so that a cluster that was founded anew ignores its former members.

**No fix is possible** for the time in which no other member reaches it. Its disk, its file and all that it hears are then those of a real cluster of one after a restart, which must serve.
A rule that made it wait would keep every cluster of one down after a restart, and a mark written as the cluster grows is lost with the disk.
A mark outside the disk, as in `/dev/shm`, is lost with the host's power. A proxy stores nothing, so one that has restarted knows no more than the node.
What it acknowledges in that time is on that node only, and the operator has to choose between the two databases.

**Cost.** Two fields in a message and one in the record, which an earlier release ignores. If an earlier release founded a cluster anew, a former member that still runs stops it.

**Tests.** `TestADiskAndAFileFromAClusterOfOneServeOnlyUntilALaterMemberIsHeard` and `TestAClusterThatIsFoundedAnewIgnoresItsFormerMembers`.
