# `SET ROLE` comes to mean a namesake

Status: open
Cases: `set_role_becomes_a_namesake`

**Found by** the tester of clients, a model. A role that a session has taken by `SET ROLE` is renamed, and the user is granted a new one of that name. The session silently becomes the new role.

**Cause**, by reading: the session keeps `role` as text, and it is restored by name (internal/relay/restore.go). Only the login's role is held by its OID.

**Fix.** None has been tried.

**Test.** The case, as an expected failure.
