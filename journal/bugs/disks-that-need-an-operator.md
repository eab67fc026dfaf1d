# Thinly provisioned disks can fill, and stop the cluster until an operator acts

Status: open
Cases: `thin_disks_fill`, D30

**Found by** the runs on separate machines, where [all seven nodes filled at once](../fleet.md). It loses no data.

**Cause.** The default of `wal_keep_size` goes by the size that the filesystem states.

**Not tried.** Nothing inside the machine shows how much is really there.

**Test.** An expected failure in `test/known`, on loop devices over sparse files. Disks that state their real size pass it.

**Reviewed** by a reviewer of the tests, a model. Agreed that it cannot be foreseen. Recovery is left to try: ENOSPC beside stated free space does give such a disk away, and an agent could then free some ballast and keep less log.

**Tried by a script**, once. The disks filled after 340 MB of log. On each node the script then deleted 64 MB of ballast, ran `fstrim` and set `wal_keep_size` to 32 MB. The cluster took a write within 45 s, though one node could still not start.
So recovery is possible. It is not built: the trim takes root, which a packaged agent lacks, and it was not tried without.
