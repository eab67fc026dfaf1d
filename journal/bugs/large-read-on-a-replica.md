# A large read failed when its replica could not finish it

Status: fixed
Cases: `big_read_meets_switchover`, `export_meets_vacuum`, `export_meets_add_column`, K27

**Found by** the tester who checked a record of requests, a model. A switchover, the replica's crash or a VACUUM gave 40001 part of the way through.

**Cause.** The client had the first rows, and a second run on another snapshot gave others.

**Fix.** A replica's reply is held whole. One that passes 1 MiB is thrown away, and the read runs on the primary. So the primary carries all large results, after 1 MiB of wasted work unless the session has just had one of that shape, and a slow read's first rows come later.

**Test.** `TestALargeResultComesFromThePrimary` in `internal/relay`.
