# Some schema changes escape the check

Status: open
Cases: `function_redefined_twice`, `new_trigger_setting_lost`, R8

**Found by** the developers, by reading, and since reproduced.

| How it shows | Cause |
|---|---|
| On a direct connection a function is made to write, and changed back, under a running call. The primary dies before the reply, and the call runs again although it has committed | It was sent as a read, with no marker, and the look before its second run finds the first definition |
| A write that was already waiting meets a new trigger that makes a setting, also one made through a proxy. The primary dies before the reply. The write is acknowledged, and the setting is gone | The answer to the check dies with the backend, so the commit is judged by the old definition |
| For about 0.1 s after an operator, a cast or an event trigger is changed on a direct connection, a statement may go by the old one | The check asks only the caches of relations and functions |

An operator's new function did run without its custom setting, five times of five, until backends were [given all of their session's settings](setting-missing-where-it-is-read.md). Three forms of that case now pass, so the third row has none.

**Not tried.** The first two could go by the versions of the definitions' rows, where they now go by their text or by the check. [The note on direct changes](../direct-changes.md#what-it-misses) lists what else it misses.

**Test.** The cases are expected failures in `test/known`.
