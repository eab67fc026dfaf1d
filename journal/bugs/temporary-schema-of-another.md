# A session was shown another's temporary schema

Status: fixed
Cases: `schemas_beside_anothers_temporary_one`, `join_shows_anothers_temporary_schema`, `temporary_schema_is_set_apart`, `view_shows_anothers_temporary_schema`

**Found by** a tester, a model. After one session had made and dropped a temporary function, as Sequelize does, another got that schema from
`pg_my_temp_schema()`, `current_schemas(true)` and `pg_is_other_temp_schema()`. The schema was empty.

**Cause.** A backend keeps its temporary schema for life, and only a temporary table kept it from other sessions.

**First fix.** A statement or function that shows the schema runs on a backend that has none, and gets 55000 if its transaction cannot move.
One that only compares it with a column moves as a transaction's first statement, and otherwise stays. Drivers and `information_schema` send those
in the middle of transactions, and an empty schema adds no relation or type to their results.

A user's view counts as showing it. So does a comparison in a query of `pg_namespace` alone, or with that on the kept side of an outer join (`noteListedSchemas`). JDBC's list of schemas is such a query, so it can get that error.

**That left** a more intricate query that keeps the empty schema's row, later in a transaction. To refuse every comparison would fail the drivers' lookups of types. And a schema that
was made only by `current_schema()` under a search path that begins with `pg_temp`. A bare `current_schemas(true)` that cannot move got 55000.

**Fix.** Such a backend is [set apart](../temporary-schemas.md), and the list of queries matters only past that page's bound. It has what is left.

**Test.** The transcript `a-temporary-schema-is-not-shown-to-others`, the cases, and `TestAnyCallThatCanTellShowsTheTemporarySchema`.
