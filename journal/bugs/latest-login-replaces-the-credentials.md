# A login by trust replaced the password of other sessions

Status: fixed
Cases: `revoked_trust_stops_password_sessions`

**Found by** a tester (a model). After one login by `trust` and a `REVOKE`, the role's sessions that had given a password could open no backend.

**Cause.** A class of sessions opens backends on its latest login's credentials, whatever their kind.

**Fix.** The method is part of the class. So no session gets a backend on another kind of proof either. A role that logs in by two methods has two pools.

**Test.** Those cases, in `test/known/fixed`.
