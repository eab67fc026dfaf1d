# Some schema changes escape the check

Status: open
Cases: `new_trigger_setting_lost`, `swapped_schema_hides_setting`, R8

**Found by** the developers, by reading, and since reproduced.

| How it shows | Cause |
|---|---|
| A write that was already waiting meets a new trigger that makes a setting, also one made through a proxy. The primary dies before the reply. The write is acknowledged, and the setting is gone | The answer to the check dies with the backend, so the commit is judged by the old definition |
| For about 0.1 s after a schema is renamed on a direct connection, or a type alone, a cast or an event trigger is changed, a statement may go by the old one. A setting that the new one makes is then lost | The check asks only the caches of relations, functions and operators |

`schemas_swapped_directly` and `domain_changed_directly` pass since backends are [given all of their session's settings](setting-missing-where-it-is-read.md). A session with over 64 can still lack one that only a domain's new check or default reads.

**Considered for the second.** No cache of a backend's is dropped whole for those catalogs, but for the plans, which a change of `search_path` drops too. The counts of scans that reload an entry are reset between transactions.
To let `live.t` stand for every `t` would give each tenant the effects of all. What is left is a sum over `pg_namespace` in the check, or a look behind every statement whose name has namesakes.

**Not tried.** The first could go by the versions of the definitions' rows, where it now goes by the check. [The note on direct changes](../direct-changes.md#what-it-misses) lists what else it misses.

**Test.** The cases are expected failures in `test/known`.
