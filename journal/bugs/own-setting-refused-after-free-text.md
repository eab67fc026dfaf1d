# A statement could not read the setting that it had just made

Status: fixed

**Found by** the tester of clients, a model. After free text, `SELECT set_config('app.who', 'ann', false), current_setting('app.who')` got 55000 at every try, and so did a `DO` block of that kind. Commit e453cbd passes.

**Cause.** `checkUnnamed` excused only a setting that an earlier statement surely makes.

**Fix.** It also excuses a `SELECT` or a `DO` block that begins by making it (`effects.BeginsBySetting`).

**Option that lost.** It was only argued. To excuse any statement that may set the name gives a wrong answer if the read comes first.

**Cost.** None.

**Left.** Other shapes, such as a block with `DECLARE`, are refused as part of [the open bug](unset-setting-refused-after-free-text.md), which this does not fix.

**Test.** "a statement that makes a setting and reads it" of `TestStateIsReadBackOrItsUseFails`, and `TestOnlyASetThatSurelyComesFirstCounts`.
