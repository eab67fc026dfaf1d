# A worker serves without a keeper

Status: partly fixed
Cases: `worker_serves_without_a_keeper`, `slow_relief_leaves_no_keeper`

**Found by** testers (models), on commit 18bf6ada. Each case's docstring has the steps.

**Cause.** A worker learns of its keeper's death by the end of a channel, which never ends while it still lies unread in the door.

**Fix.** A worker serves only if the keeper that started it is still its parent. The same fault failed `TestAProxyWhoseProcessesAreKilledInTurnIsGone` once, on a loaded machine.

**Left.** A new keeper that gives up before any worker has come to it. No fix has been tried.

**Test.** The first case is in `test/known/fixed`. The second is expected to fail.
