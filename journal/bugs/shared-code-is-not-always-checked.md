# Where users may not read the catalogs, shared code was checked only for the statement's role

Status: fixed
Cases: `closed_catalog_passes_closed_type`, K32

**Found by** a model, while it fixed [the other forms](shared-code-keeps-anothers.md).

**Cause.** The question about a function's owner and about namesakes reads `pg_proc` and `pg_depend` as the session's role.
So if any catalog of `probe.MayAskChanged` was closed, only the statement's own role was asked about. The role got a variable of the type, and no row.

**Fix.** The agent sends the owner of each `SECURITY DEFINER` function. The proxy lists those, and the triggers, views and the like that the statement reaches, in the question's parameter.
`pg_identify_object` gives their schemas, and needs no right to a catalog.

**Only argued.** A fresh backend whenever the answer is unknown would cost a login for each session that calls such a function.

**Cost.** That is still what happens, with closed catalogs, under a `SET role` clause or an agent of commit e453cbd, unless `PUBLIC` may use the schema. A transaction that cannot move gets 40001 once.

**A namesake behind two objects** was still missed, such as the trigger of a table in a closed schema behind an open view. That was found by reading, and then reproduced (`closed_type_behind_a_view`).
Whatever a relation or a type leads to in another schema now counts as reached by every role. A role that may not use that schema pays a new backend for such a statement.

**Test.** The cases, in `test/known/fixed`.
