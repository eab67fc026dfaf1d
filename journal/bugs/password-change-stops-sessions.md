# Open sessions stopped working when their password changed or expired

Status: fixed
Cases: `password_changed`, `valid_until_passes`, K28

**Found by** a review of commit 3599dc4. After `ALTER ROLE ... PASSWORD`, even to the same text, an open session got 53300 after 9.5 s.

**Cause.** The proxy opened backends with the key from the client's login, which no longer worked.

**Fix.** The server's agent [logs in for it](../proxy-credential.md#a-changed-password), which costs each statement one more hop. It does not work under Patroni, where such a session ends with 08006. The role's `CONNECTION LIMIT` [still counts backends](limits-on-logins.md).

**Test.** `TestFailoverAfterAPasswordChange` and `TestAChangedPasswordOutlivesAnUpgradeOfTheProxy` in `test/operate`.
