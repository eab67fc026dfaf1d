# Sessions without a user got 55000 from an audit trigger

Status: fixed
Cases: `anonymous_writes_get_55000` passes

**Found by** a tester, a model. A trigger read `current_setting('app.usr', true)`, and a function made that setting by dynamic SQL only if it was given a user.
In a pool of 40, sessions without one got 55000 for every insert. So did 10 of 146 sessions whose login function had refused a password, under a policy. Commit 72a1acf had guessed, and given no error.

**Cause.** Only eight sessions at once, and then one a second, began on a backend that lacked the name. The setting was left [unknown](../unknown-settings.md) in the rest, and stayed so.

**Fix.** Where a reader is known, every session begins on such a backend while one can be spared. Once code has skipped the name or failed, they wait for one.

**After a failover.** None began so for a minute after any failed login, even on a dead node, and `TestRandomProgramsWithAFailover` got 55000. A login that succeeds on the primary now ends that pause.

**What is left.** If sessions begin faster than backends can be spared, the first skips or failures in 10 minutes can still leave their sessions' setting unknown.

**Test.** `TestSessionsThatMayMissASettingBeginOnABackendThatCanTell` in `test/protocol`. On a busy machine it is too slow to spend the allowance.
The wait was checked by hand with a limit of two replacements a second: the test passes with it, and gets 55000 without.
