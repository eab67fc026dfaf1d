# A search of the WAL began in the zeros after a switch of segments

Status: fixed

**Found by** CI, in "ten crashes" of `TestHoldersAndListenersWithTheDefaults`. A lock holder got 08006. The agent logged "could not find a valid record after 0/AA9318", and the proxy blamed a direct connection.

**Cause.** A commit's marker can lie before a claim's position, so a refused claim is read again from 2 MiB further back. A base backup had switched segments at 0/A00050, and `pg_walinspect` cannot start in the zeros that follow.
Only the search for commits in doubt knew that. With `archive_timeout`, most of a quiet server's WAL is such zeros. The refusal also kept the reason of the first, shorter reading.

Two more places had the mistake. The skimming for an idle transaction's abort ends 256 KiB before the barrier, and in zeros that cost it its replay. And a claim could reach back into a segment that the server lacks, which failed every claim that shared the scan.

**Fix.** After that error, each starts again at the start of the segment. Claims are read from the first segment that the server has, and only those whose positions lie before it are refused. A failed search is given as the reason.

At first a claim that lay wholly in the missing segments saw no gap if it shared a listener's scan, and was granted. A tester found that by reading; see `TestAClaimThatLiesWhollyInAGapIsRefused`.

**Wrong guess.** That the node's rewind had left it a segment of another history. `pg_waldump` showed the switch.

**Cost.** A second scan, only after the first has failed.

**Tests.** `TestEventsAreReadFromAnyByte` and `TestAnIdleTransactionsAbortIsFoundBeforeASwitchOfSegments`.
