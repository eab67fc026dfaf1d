# A worker serves without a keeper

Status: open
Cases: `worker_serves_without_a_keeper`, `slow_relief_leaves_no_keeper`

**Found by** testers (models), on commit 18bf6ada. Each case's docstring has the steps.

**Cause.** A worker learns of its keeper's death by the end of a channel, which never ends while it still lies unread in the door.

**Fix.** None has been tried.

**Test.** Those cases, in `test/known/cases`, are expected to fail.
