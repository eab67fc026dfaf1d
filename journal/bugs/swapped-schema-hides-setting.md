# For 0.1 s a statement went by a schema's old name

Status: fixed
Cases: `swapped_schema_hides_setting`

**Found by** the developers, by reading, and since reproduced. A direct connection swapped the names of two schemas. A view of the new one made a setting, which the session did not keep.

**Cause.** [The check](../direct-changes.md) asked only the caches of relations, functions and operators, and a renamed schema touches none.

**Fix.** It does make the server analyse every prepared statement again, the check included. The constant `'now'` in the check equals `now()` only in such a transaction.
The check then sums the schemas' names, and the proxy compares that with the backend's last sum.

**Wrong guesses.** That sign had been dismissed because a change of `search_path` gives it too. That only costs the sum, and not a look.

**Cost.** One comparison for each check, and a scan of `pg_namespace` for the first after a backend's search path has changed. A role that may not read that catalog goes without.

**Since then** the sums [have gone](schema-check-reads-catalogs.md), and [an event trigger](../event-trigger.md) announces these changes.

**Test.** `TestAStatementMeetsSchemasThatHaveSwappedNames` in `test/commit`.
