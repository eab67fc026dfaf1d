# A streamed result took 150 MiB, under a bound of 128

Status: fixed

**Found by** CI on a busy machine, in `TestGigabyteResultToASlowReader`. On four cores it took 120 to 132 MiB, where commit 72a1acf took 53 to 56.

**Cause.** There were two. Shared memory was not one: it held 2 MiB. Nor were withheld replies: the live heap stayed near 10 MiB.

| MiB at the most | Own | Of files | Shared memory |
|---|---|---|---|
| Commit 72a1acf | 21-23 | 32-33 | |
| The keeper | 8 | 40 | |
| The worker, before | 25-40 | 42 | 2 |
| The worker, after | 24-27 | 42 | 2 |

1. The test added the peaks of the keeper and the worker, and so counted 40 MiB of the program's pages twice.
2. A write of over 512 KiB got a new buffer each time, and a result can go out 1 MiB at a time. That made 120 collections against 9, and the heap overshoots when the collector is short of processor time.

**Fix.** The test still adds each process's own peak. It takes off only those pages that `/proc/PID/pagemap` shows to be resident in more than one, at the same place of the same file.
The loop keeps one large buffer, of up to 8 MiB, which only a large write can take. There are now 10 to 12 collections, and the peak is 77 to 81 MiB. The bound is unchanged.

**Test.** `TestLargeWritesReuseABufferWithoutAllocating` in `internal/netloop`.
