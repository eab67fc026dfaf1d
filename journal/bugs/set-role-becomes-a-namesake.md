# `SET ROLE` comes to mean a namesake

Status: open
Cases: `dropped_role_becomes_a_namesake`, `role_renamed_within_its_block`; fixed: `set_role_becomes_a_namesake`

**Found by** the tester of clients, a model. A role that a session has taken by `SET ROLE` is renamed, and the user is granted a new one of that name. The session silently becomes the new role.

**Cause**, by reading: the session keeps `role` as text, and it is restored by name (internal/relay/restore.go). Only the login's role is held by its OID.

**Fix.** When the catalog shows that a role has been renamed, each session that has taken it by its former name gets FATAL 08006 at its next request.

**Cost.** A direct session would go on as the renamed role.

**Left.** The catalog is polled, so a namesake can be taken for a moment after the rename, or for good if the role was made, taken and renamed between two polls, or while the block that took it was open.
Nor does this cover a role that is dropped and made again: the news can come after a session has rightly taken the new one, as test suites do. Both need the session to keep the role's OID, also in its checkpoint. That has not been tried.

**Test.** "a role that was taken, and has given its name to another" of `TestWhatOnlyTheServerCanTell`. The open case is an expected failure.

**Reviewed** by a reviewer of the tests, a model. Keeping the OID is the fix left to try.
