# A cluster that adopted a database never opened if its first copy was interrupted

Status: fixed
Cases: `adoption_copy_interrupted`

**Found by** the second tester of the cluster side, a model. With `adopt = true` on every node, a crash during the first copy left both standbys without a vote. No release had it.

**Cause.** An unfinished directory was refused until an epoch had opened, and none could open without those votes.

**Fix.** It is refused only until an epoch has been claimed. That change was made for another reason, while the tester was at work. It costs nothing.

**Test.** `TestAnInterruptedCopyOfAnAdoptedDatabaseIsGivenUp` in `internal/agent/postgres`.
