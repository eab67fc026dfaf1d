# Three faults of disks stop the cluster until an operator acts

Status: open
Cases: D30, D31, D32

**Found by** the runs on separate machines, by reading, and by the simulation. None loses data.

| How it shows | Cause |
|---|---|
| On thinly provisioned disks, [all seven nodes filled at once](../fleet.md) | The default of `wal_keep_size` goes by the size that the filesystem states |
| A primary whose tables are on a stalled volume, and its log on a sound one, is not replaced | [Only the log's progress is watched](../stalled-primary.md#what-is-left) |
| A standby is rebuilt before an epoch opens, and the winner's disk is then lost | [Too few logs are left](../restart-rules.md#what-is-left) to prove that no commit is missing |

**Not tried.** The agent could probe the tables' volumes as it does the log's. For the third, waiting is the safe answer.

**Test.** None. The first two need a block device that lies or stalls. The third needs two faults within one election, and the simulation checks that it loses nothing.
