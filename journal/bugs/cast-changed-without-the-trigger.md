# Without the event trigger, some direct DDL was known late

Status: fixed
Cases: `cast_changed_without_the_trigger`

**Found by** the developers, as what [the event trigger](../event-trigger.md) leaves when it is turned off. A tester, a model, reproduced it. For 0.1 s after a direct connection had changed a cast or swapped two schemas' names,
a statement went by the old definition, and a setting that the new one made was lost. So it was in a large catalog for a new object behind a computed name, or a function that is called as `row.f`.

**Cause.** No cache of a backend's shows a change to a cast, an operator class or a schema's name. And in a large catalog the agent reads only the names that a statement's analysis has.

**Fix.** Only in such a database, the check behind a request outside a block also sums those catalogs, and compares that with the sum of the agent's copy. A block has the agent look when it has ended.
A statement that computes a name waits for a full pass, and `f` is among the names of `row.f`.

**Wrong guess.** The sum was first sent in blocks too. That is [an earlier bug](schema-check-reads-catalogs.md): an idle block then keeps its locks on those catalogs.
It also went by `event_triggers` as the agent's own connection has it, which is off from PostgreSQL 17. So every block paid for a look, as `TestWhatATransactionCosts` showed. It now goes by the configuration files.

**Cost.** None with the trigger. [The manual](../../docs/effects.md#ddl-on-a-direct-connection) lists what it is without. The sum takes the right to read those catalogs, and goes unasked where `PUBLIC` lacks it.

**Test.** The case.
