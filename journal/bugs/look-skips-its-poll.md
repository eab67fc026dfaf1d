# A look vouched for schemas and types that it had not polled

Status: fixed
Cases: `TestALookVouchesOnlyForWhatItHasRead`

**Found by** CI. `ALTER DOMAIN ... SET DEFAULT` and `ALTER SCHEMA ... RENAME` were missed when the test's steps came within 25 ms. A reviewer of the tests, a model, found the cause.

**Cause.** Since 18aba8e5 a look that followed a poll that closely made only the proxies' schema check, which sees relations, functions and operators. It then answered that every name was known.
That reopened [an older bug](direct-change-vouched-for-unread.md).

**Fix.** The shortcut is gone: every look polls.

**Cost.** After an `ANALYZE` or a temporary object, each batch of the fleet's looks costs the primary a poll again, in place of a check. That was not measured.

**Test.** The one that found it, unchanged.
