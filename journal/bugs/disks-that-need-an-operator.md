# Thinly provisioned disks can fill, and stop the cluster until an operator acts

Status: open
Cases: D30

**Found by** the runs on separate machines, where [all seven nodes filled at once](../fleet.md). It loses no data.

**Cause.** The default of `wal_keep_size` goes by the size that the filesystem states.

**Not tried.** Nothing inside the machine shows how much is really there.

**Test.** None. It needs a block device that lies.
