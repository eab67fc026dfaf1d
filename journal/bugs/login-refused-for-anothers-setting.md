# A login was refused for another session's setting

Status: fixed
Cases: none

**Found by** a model, which repeated `TestStateIsReadBackOrItsUseFails`. A login got FATAL 42501, "permission denied to set parameter", for a setting that it had not asked for.

**Cause.** A backend checks a login unless one with the same startup settings was checked in the last 10 s. That backend had `session_replication_role` from a session that had made it under a role.
Clearing it takes that role's right. A session is tried again with the right, but a login's failure was taken for the refusal of its own packet. The test failed if the 10 s ended between two of its logins.

**Fix.** A login that gets 42501, though its packet needs no right, is tried once more on a backend that is scrubbed first. `RESET ALL` takes no right.

**Cost.** Only such a login pays: its first backend is closed, as before, and the second is scrubbed.

**Test.** `TestALoginIsNotRefusedForAnotherSessionsSetting` in `test/protocol`, which fails without either half of the fix.
