# A failed block that lost its backend forgot a setting that it had made

Status: fixed
Cases: `failed_block_loses_a_made_name`

**Found by** `TestRandomProgramsWithAFailover`, once, on a crowded machine: a read got 55000. The forced form gave NULL in place of the empty string, on commit 18bf6ada too. That the test met this very cause is an inference from its program.

**Cause.** On a backend that had never had a custom setting, whether a function had made it was read only ahead of the commit. A block that failed first, and then lost its backend, was never asked.

**Fix.** In a block it is read ahead of the next statement, as on a backend that knew the name.

**Cost.** One round trip, once for each backend and name, and only if something can tell NULL from empty.

**Test.** The case, in `test/known/fixed`.
