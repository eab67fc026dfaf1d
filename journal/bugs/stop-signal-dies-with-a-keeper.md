# A container's SIGTERM is lost with a keeper that dies just then

Status: fixed
Cases: `stop_signal_dies_with_a_keeper`

**Found by** the tester of the container's fix, a model. SIGTERM within 2 ms of the keeper's death was lost, and from 10 ms on it was not. The case fails on e453cbd too.
The proxy serves on until its runtime kills it, with no drain.

**Cause.** The first process passes each signal on once, and a dying keeper still takes it.

**Fix.** When the keeper that took a request to stop has ended, the first process repeats it for the next. That one does not know whether the workers have been told,
so a worker now ignores a second SIGTERM. The keeper cuts a drain short by SIGKILL, as before.

**A miss.** At first that was done only for the first keeper. The tester of the fix, a model, lost the signal with one that stood in.

**Cost.** None.

**Test.** The case, in `test/known/fixed`.
