# A sequence of the built-in database gave a stored value again

Status: fixed
Cases: `builtin_sequence_goes_back`

**Found by** the tester of the built-in database, a model. A value that was drawn in a transaction that rolled back, and stored by a later one, was given again after a failover.

**Cause.** Only the commit of a transaction that had used a sequence logged its counter.

**A wrong guess.** The case passed now and then, and seemed closed. Straight on a server it failed every time.

**Fix.** Every commit logs the counters that have moved since the last one. That is a few bytes for each.

**Test.** `TestACommitLogsTheDrawsOfOtherTransactions` in `internal/minidb`.
