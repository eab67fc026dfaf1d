# Some state is still not read back, or is known late

Status: open
Cases: `setting_by_stable_c_code`, `unspelt_setting_with_a_later_reader`, `real_setting_from_a_table`, `domain_changed_without_the_trigger`, `kept_cursor_just_after_a_reload`, `revoked_set_config`

**Found by** the developers, as what their fixes leave. The tester of session state, a model, reproduced each.

| How it shows | Cause, and why it is left |
|---|---|
| A setting is lost that stable C code has made, or that no text spells | [Such code is trusted, and no SQL lists custom settings](setting-made-out-of-sight.md) |
| A 0.50000001 that a function reads from a table becomes 0.5 | [The server shows six digits](real-setting-rounded.md) |
| An old definition, or a cursor's old output, stands for 0.1 s | Only the agent's poll finds a reload, or [DDL without the event trigger](direct-ddl-is-known-late.md). No fix was tried |
| A role without `set_config` loses its session | [The proxy's statements have the client's rights](proxy-lacks-a-right.md) |

**Test.** The cases are expected failures in `test/known`.

**Reviewed** by a reviewer of the tests, a model. Agreed that no SQL lists custom settings or gives more digits. But the wrong answers are left for their cost, and none is shown to be beyond a fix.
Left to try: pin a session whose code is unknown or computes a real setting, refuse the later reader too, and check for a reload or a changed type on the backend.
