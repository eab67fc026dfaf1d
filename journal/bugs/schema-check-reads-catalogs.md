# The schema check locked catalogs in the client's block, and needed libxml

Status: fixed
Cases: `open_block_locks_catalogs`, `server_without_libxml`

**Found by** a tester, a model. `REINDEX SYSTEM` waited for an idle block that had only inserted a row, and the database's other work waited behind it. If the block was prepared, the stall never ended.
On a server that was built without libxml, every write got 0A000.

**Cause.** To notice [renamed schemas](swapped-schema-hides-setting.md) and [casts, types and event triggers](schema-changes-that-escape.md), the check summed five catalogs with SQL. That keeps locks to the
end of the transaction, which PostgreSQL's own reads of a catalog do not. It went through `query_to_xml`, so that they were locked only when a sum was due.

**Fix.** [An event trigger](../event-trigger.md) announces those changes, and the check only asks the backend's caches. A new event trigger matters only to DDL, after which the agent reads the catalog anyway.
The list of a held cursor's tables no longer needs to leave those catalogs out.

**Test.** `TestTheSchemaCheckNeedsNoLockAndNoXML` in `internal/effects`. The second case passes on PostgreSQL 18 built with `./configure --with-ssl=openssl`.
