# A replay gave a new row an older row's UUID

Status: fixed
Cases: `readback_takes_older_uuid`

**Found by** a tester, a model. A block inserted a row with a default UUID, and a later query showed only an older row's. After a failover both rows had it.

**Cause.** [The proof](../generated-values.md) that a query shows the new row had four holes: a function that returns an empty set, a view or a trigger that moves keys, and a constant under another time zone.

**Fix.** It now lists what may come between. That is a plain update of the table itself, and inserts whose code reaches no update or delete of it in the catalog's graph. Any change of PostgreSQL's own settings ends the search. A query that goes by other values than the key may have only columns.

**Test.** `otherRows` in `TestReplayKeepsGeneratedValues`, each with a mutant.
