"""A session does not meet a temporary schema that another's current_schema() has made.

Steps: a session calls current_schema() under a path that begins with pg_temp, which is local or a function's. Others then ask for theirs.
Expected: they have none, as directly.
Before: one of them had the first session's.
Versions: 15 and 18
"""

from lib import case

FORMS = [["BEGIN", "SET LOCAL search_path = pg_temp, public", "SELECT current_schema()", "COMMIT"],
         ["BEGIN; SELECT pg_current_xact_id(); SET LOCAL search_path = nowhere, pg_temp; SELECT current_schema; COMMIT"],
         ["BEGIN", "SELECT set_config('search_path', lower('PG_' || 'TEMP'), true)", "SELECT * FROM public.here", "COMMIT"],
         ["SELECT set_config('search_path', 'pg_temp', true), current_schemas(false), pg_current_xact_id()"],
         ["SELECT by_clause()"], ["SELECT by_code()"], ["SELECT by_later_schema()"]]


def steps(db):
    db.setup("CREATE VIEW here AS SELECT current_schema()",
             "CREATE FUNCTION by_clause() RETURNS text SET search_path = pg_temp, public LANGUAGE sql AS 'SELECT current_schema()::text'",
             "CREATE FUNCTION by_code() RETURNS text LANGUAGE plpgsql AS 'BEGIN SET LOCAL search_path = pg_temp; RETURN current_schema; END'",
             "CREATE FUNCTION by_later_schema() RETURNS text SET search_path = nowhere, pg_temp RETURN current_schema")
    wrong = []
    for n, form in enumerate(FORMS):
        login = db.role(f"user{n}", "SUPERUSER")  # which has backends of its own
        db.setup(*form, **login)
        if db.strangers("SELECT pg_my_temp_schema()", **login) != {0}:
            wrong.append(form)
    assert not wrong, f"others have a temporary schema after {wrong}"


case(steps, direct=True, replicas=0)
