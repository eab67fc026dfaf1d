# A replay stored a built-in function's newer reading of the catalog

Status: fixed
Cases: `replay_reads_catalog_otherwise`

**Found by** a tester, a model. A replayed `INSERT` stored another result of `has_table_privilege`, `obj_description` or `pg_get_serial_sequence`, after a `GRANT`, `COMMENT` or `OWNED BY`.

**Cause.** [The catalog's copy](../replay-basis.md) has none of those, and such a call did not count as a read of other rows.

**Fix.** `has_*_privilege`, the three description functions and `pg_get_*` now count as one, also in a default or a stored function. Such a write is replayed only if nothing has been committed since.
That includes a write with `currval(pg_get_serial_sequence(...))`, which commit 72a1acf rescued on a busy cluster too. The list has since been [checked against `pg_proc`](replay-trusts-by-default.md).

**Test.** `TestDependencies` in `internal/effects`.
