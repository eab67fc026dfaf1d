# The proxy's own statements ended sessions whose role lacked a right

Status: fixed
Cases: `setting_by_a_taken_role_ends_session`, `closed_module_ends_session`, `closed_pg_locks_ends_sessions`

**Found by** a reviewer of the code, a model. Sessions got 08006, 40001 or, at login, 53300. Revoking in turn each `pg_*` function and catalog that those statements use showed the same for a dozen more.

**Cause.** A 42501 was taken for a broken backend.

| Where | Fix |
|---|---|
| A setting that was made under `SET ROLE` | After one refusal, the user's backends get such settings under a role that the user may take and that has the right |
| Loading a module | It is skipped for a role that may not call the function |
| `pg_locks`, `pg_cursors` | The functions behind the views are called |
| Any other reading after a transaction | What it has left is unknown, so the session keeps its backend |
| A new backend's questions | The login gets that 42501 |

**An option that lost.** Noting the role that made a setting, which was only argued. One Query can take a role, make the setting and leave the role.

**Left.** A write needs the functions of its marker and its checks. Without one it gets the server's 42501, which names it, and nothing commits.

**Test.** The scripts on rights and closed objects of `TestStateIsReadBackOrItsUseFails` in `test/protocol`, and `TestWhatOnlyTheServerCanTell`.
