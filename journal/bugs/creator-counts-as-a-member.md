# A role's creator needed no password

Status: fixed
Cases: `creator_of_a_trusted_role_is_trusted`

**Found by** a tester (a model). The creator of a member of `holdfast_trust` logged in by `trust`.

**Cause.** Since PostgreSQL 16 a creator gets a row in `pg_auth_members` with only `ADMIN`, and the agent followed every row.

**Fix.** A claim or a certificate needs a chain of memberships with `INHERIT` or `SET`. The wider list stays for one use: the server's `+role` follows every row, so it asks such a creator for a certificate, which the agent must issue on its password.

**Test.** Those cases, in `test/known/fixed`.
