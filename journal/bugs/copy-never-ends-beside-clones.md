# A node's copy never ends while a database in use is cloned again and again

Status: open
Cases: `copy_never_ends_beside_clones`

**Found by** the developers, by reading, and since reproduced. Nothing is lost.

**Cause.** A copy whose log has a `FILE_COPY` and then a change of its original [cannot be replayed](replay-recopies-a-template.md), so it starts over. That goes on for as long as such clones come more often than a comparison of every file takes.

**Not tried.** Replaying all the same, and then fetching only the spoilt databases again. The other files would be exact by then, so that would end.

**Test.** The case is an expected failure in `test/known`.
