# A session was shown another's temporary schema

Status: partly fixed

**Found by** a tester, a model. After one session had made and dropped a temporary function, as Sequelize does, another got that schema from
`pg_my_temp_schema()`, `current_schemas(true)` and `pg_is_other_temp_schema()`. The schema was empty.

**Cause.** A backend keeps its temporary schema for life, and only a temporary table kept it from other sessions.

**Fix.** A statement or function that shows the schema runs on a backend that has none, and gets 0A000 if its transaction cannot move.
One that only compares it with a column moves as a transaction's first statement, and otherwise stays. Drivers and `information_schema` send those
in the middle of transactions, and an empty schema adds no relation or type to their results.

**Left,** and stated in the manual: such a comparison that lists `pg_namespace` itself, later in a transaction; a view that shows the value there; and a schema that
was made only by `current_schema()` under a search path that begins with `pg_temp`. A bare `current_schemas(true)` that cannot move gets 55000, as the open case `schemas_beside_anothers_temporary_one` shows.

**Test.** The transcript `a-temporary-schema-is-not-shown-to-others`.
