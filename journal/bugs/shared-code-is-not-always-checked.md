# Where users may not read the catalogs, shared code is checked only for the statement's role

Status: open
Cases: `closed_catalog_passes_closed_type`

**Found by** a model, while it fixed [the other forms](shared-code-keeps-anothers.md). Those fixes are the attempts that fell short.

The question about a function's owner and about namesakes reads `pg_proc` and `pg_depend` as the session's role. Its first version would have failed for every caller where `PUBLIC` may not read those.
So if any catalog of `probe.MayAskChanged` is closed, only the statement's own role is asked about. The role gets a variable of the type, and no row.

| Only argued | Why not |
|---|---|
| A fresh backend whenever the answer is unknown | A login for each session that calls such a function. Databases with a role for each tenant are the likeliest to close their catalogs |
| The agent sends each function's owner and schema | It should work, and is not built |

From reading the code, and not reproduced: a namesake is also missed if the role reaches it only through two objects, such as an open view of a table in the closed schema whose trigger calls it.
