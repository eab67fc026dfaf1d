# A changed cast, type or event trigger escaped the check

Status: fixed
Cases: `new_cast_hides_setting`, R8

**Found by** the developers, by reading, and since reproduced. For about 0.1 s after a type alone, a cast or an event trigger was changed on a direct connection, a statement could go by the old one. A setting that the new one made was then lost.

**Cause.** The check asked only about relations, functions, operators and [schemas](swapped-schema-hides-setting.md). A statement that named nothing had no check, and nor had a transaction with DDL.

**Fix.** A backend that uses a changed row of those catalogs must fetch it by an index, and counts the scan. The check sums the rows' versions whenever a transaction meets a new count, and once after it has published its counters, which may have taken one away. Under an old snapshot a new count alone asks for a look. At first any count did, and since none is published within a block, the tester of the sessions, a model, found a look at each of its statements (`snapshot_block_waits_for_looks`). Any operator or cast now gets a check, and a transaction with DDL gets a look in place of one, once it is over and holds no catalog's lock.

That tester also found the sum compiled by JIT under `enable_seqscan = off`, at 200 ms a time (`type_sum_is_jit_compiled`). Each of its parts can now use an index.

**Options that lost.** No cache that SQL can ask is dropped whole for those catalogs. The count alone is not enough, since it can be published between a Query and its check. A sum behind every request would scan `pg_type` each time.

**Cost.** One sum for each busy backend and second, and one after each miss in its caches of types and casts. A poll of the agent for each transaction with DDL, and for each such miss in a repeatable read block. A block can hold read locks on those four catalogs.

**Not covered.** A `pg_type` of over 1 MB is left out of the sum, so a domain's new default is still found [only by the poll](direct-ddl-is-known-late.md) there. So is a new operator class, and everything for a role that may not read those catalogs.
[The note on direct changes](../direct-changes.md#what-it-misses) lists what else it misses.

**Since then** the sums [have gone](schema-check-reads-catalogs.md), and [an event trigger](../event-trigger.md) announces these changes.

**Test.** `TestASettingIsKeptWhateverUnnamedObjectMadeIt` in `test/protocol`.
