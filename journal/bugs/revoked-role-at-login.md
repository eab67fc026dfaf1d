# A new session could take a role that had been revoked

Status: fixed
Cases: `revoked_role_by_startup_option`

**Found by** the tester of the guards, a model. A login with `-c role=payroll` ran as that role after the REVOKE.

**Cause.** The greeting of an earlier login was reused, and a backend that already had the role was not asked to set it. A role's default `role` had the same hole.

**Fix.** A startup packet with any setting that takes a right is always checked, on a scrubbed backend. Membership of a default role is part of what sessions must have in common to share backends.

**Cost.** Each such login takes a turn on a backend of the primary.

**Test.** The scripts "revoked role" and "revoked default role" of `TestASessionHasWhatItWouldHaveOnAConnectionOfItsOwn` in `test/protocol`.
