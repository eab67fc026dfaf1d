# A container's SIGTERM is lost with a keeper that dies just then

Status: open
Cases: `stop_signal_dies_with_a_keeper`

**Found by** the tester of the container's fix, a model. SIGTERM within 2 ms of the keeper's death was lost, and from 10 ms on it was not. The case fails on e453cbd too.
The proxy serves on until its runtime kills it, with no drain.

**Cause.** The first process passes each signal on once, and a dying keeper still takes it.

**Fix.** None has been tried. To repeat the signal for the next keeper is not enough: that does not know whether its workers have been told, and a second SIGTERM cuts a drain short.

**Test.** The case, as an expected failure.
