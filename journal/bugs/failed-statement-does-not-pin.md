# A statement that is not understood pinned only if it succeeded

Status: fixed
Cases: `failed_statement_does_not_pin`

**Found by** a reviewer of the code, a model. After `select setseed(0.5), 1 / 0` at run time, `random()` had another seed.

**Cause.** A failure was taken to leave nothing. No rollback takes back a seed or a dblink connection.

**Fix.** It pins, unless the error was a mistake in its text.

**Test.** "a failed statement that is not understood" of `TestStateIsReadBackOrItsUseFails` in `test/protocol`.
