# `SET ROLE` came to mean a namesake

Status: fixed
Cases: `dropped_role_becomes_a_namesake`, `role_renamed_within_its_block`, `set_role_becomes_a_namesake`

**Found by** the tester of clients, a model. A role that a session had taken by `SET ROLE` was renamed or dropped, and the user was granted a new one of that name. The session silently became the new role.

**Cause.** The session kept `role` as text, and other backends got it by name. A backend that had the former role also passed for one that had the new.

**Fix.** The role's OID is read back with the setting, and saved with the session. A backend that is given the role refuses a name with another OID, and the session gets FATAL 08006. A backend's own role counts only if its OID is the session's.
The same holds for `SET SESSION AUTHORIZATION`. A role from the startup packet or from an older worker gets its OID when a primary's backend first takes it.

**Wrong guess.** The first fix only ended sessions when the catalog showed a rename. That is polled, missed an open block, and could not tell who had taken a dropped role and who the new one.

**Cost.** One more statement wherever a role is read back or given to a backend, and no more round trips. A direct session would go on as the renamed role.

**Tests.** The first two cases, in `test/known/fixed`. "a role that was taken, and has given its name to another" and "a role that is dropped and made again" of `TestWhatOnlyTheServerCanTell`.
