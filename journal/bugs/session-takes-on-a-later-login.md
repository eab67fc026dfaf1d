# An open session was changed by what its backends met at their logins

Status: fixed
Cases: `role_default_changed`, `database_renamed`, `database_dropped`, K14, K29, D12

**Found by** a review of commit 3599dc4, and in the developers' own notes. An open session took on a role's new default, or wrote to another database that had taken the name of its own. One whose database was dropped waited 9.5 s for each statement, and was told that there was no primary.

**Cause.** Backends log in by name, and later than their clients. Without `pageinspect`, a default that came and went during one backend's login went unseen too.

**Fix.** A session keeps [the defaults of its login](../role-defaults.md), or is ended with an error that names the setting. Each new backend [reads its own OIDs](../backend-logins.md#names), and a session whose database is gone ends within 2 s. No server starts without `pageinspect`.
A backend's login costs under a millisecond more.

**Test.** `TestOpenSessionsKeepTheDefaultsOfTheirLogin`, `TestSessionsStayWithTheirOwnRoleAndDatabase` and `TestDefaultsOfOneBackendsLoginReachNoLaterSession` in `test/protocol`. `TestAServerWithoutTheContribModulesDoesNotStart` in `internal/agent/postgres`.
