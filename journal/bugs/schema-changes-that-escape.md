# Some schema changes escape the check

Status: open
Cases: `new_cast_hides_setting`, R8

**Found by** the developers, by reading, and since reproduced. For about 0.1 s after a type alone, a cast or an event trigger is changed on a direct connection, a statement may go by the old one. A setting that the new one makes is then lost.

**Cause.** The check asks only about relations, functions, operators and [schemas](swapped-schema-hides-setting.md).

`domain_changed_directly` passes since backends are [given all of their session's settings](setting-missing-where-it-is-read.md). A session with over 64 can still lack one that only a domain's new check or default reads.

**Considered.** No cache of a backend's that SQL can ask is dropped whole for those catalogs, and nor are the plans. What is left is a sum over `pg_type`, `pg_constraint` and `pg_cast` behind every request.
[The note on direct changes](../direct-changes.md#what-it-misses) lists what else it misses.

**Test.** An expected failure in `test/known`.
