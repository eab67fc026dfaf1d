# A replayed write's tag came before its commit

Status: fixed
Cases: `tag_ahead_of_a_replayed_commit`

**Found by** a reviewer of the code, a model. postgres.js takes the tag for the acknowledgement, and a read that followed it missed the row.

**Cause.** A replay hands over its output before it commits, to compare it with what the client has had. It kept the last tag back only for a simple Query.

**Fix.** It does so ahead of a Sync outside a block too. That costs nothing.

**Test.** The case, in `test/known/fixed`.
