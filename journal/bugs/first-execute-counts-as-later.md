# A batch's first Execute counted as a later one

Status: partly fixed
Cases: `first_execute_counts_as_later`, D25

**Found by** the random sessions. In a session with over 64 settings, after a Bind that read one, `DECLARE` was accepted outside a block on 18. `VACUUM` was refused, on 15 too.

**Cause.** A query of the proxy's had gone first, to lend the setting.

**Fix.** If such a command is bound when only loans have run, the batch starts over with every setting given beforehand.

**Left.** The same, if the command is bound first and executed last. So too behind a Describe of a statement that `PREPARE` made, as the open case `first_execute_counts_as_a_later_one` shows.

**Test.** `lent-setting-makes-no-pipeline` in `test/protocol/testdata/unsynced.txt`.
