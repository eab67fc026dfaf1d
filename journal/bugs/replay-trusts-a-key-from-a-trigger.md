# A replay trusted a key that a trigger had made

Status: fixed
Cases: `replay_trusts_a_key_from_a_trigger`

**Found by** the tester of the core, a model. A replayed `UPDATE ... RETURNING id` changed another row, to which a trigger gave the same new key.

**Cause.** A returned key was taken to name its row unless the statement itself assigned it.

**Fix.** Nor does it if the column is generated, or if PL/pgSQL that the update sets off may assign to that field of `NEW` or `OLD`, or to all of it. The write then rests on the tables that chose its rows.

**Cost.** 40001 if those have changed.

**Wrong guess.** A regular expression looked for the assignments. The tester of the fix, a model, got past it with a comment, with odd quoting and by returning `OLD`. The reader of PL/pgSQL now finds them.

**Test.** Two rows of `TestAWriteIsReplayedUnlessTheTablesThatItReadHaveChanged`, and `TestWhichTriggersMayAssignTheKey`.
