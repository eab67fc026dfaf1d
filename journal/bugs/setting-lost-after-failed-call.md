# A setting that a procedure had committed was lost when it then failed

Status: fixed
Cases: `setting_lost_after_failed_call`

**Found by** the tester of SQL, a model. The setting read NULL, with no error.

**Cause.** A statement that is not understood pinned its session only if it succeeded.

**Fix.** A CALL or DO of that kind pins it whenever it could have committed. That costs a backend, as its success would have.

**Test.** The script "call that commits and fails" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
