# A write with a notice gets 40001 beside DDL

Status: fixed
Cases: `write_with_a_notice_fails_beside_ddl`

**Found by** a reviewer of the code, a model. With no fault, an `INSERT` whose trigger raises a notice got 40001 while that function was replaced.

**Cause.** A quick write may fail by its own check for new definitions, and then runs again. Its notice had been passed on at once, so the second run counted as a replay, which that very change barred.

**Fix.** A notice waits for such a check. It so comes with the write's answer, and no earlier.

**Test.** The case. Three tries at forcing the race with one client, whose insert waited for a direct migration's lock, all passed without the fix and were dropped.
