"""No session takes another's temporary schema for its own, however late in a block it asks.

Steps: a session makes and drops a temporary function. Another begins a block on that backend, and then reads a view or lists the schemas.
Expected: it finds none, as directly, or is refused. A view of the schemas in its path is never refused.
Before: it found the other's.
"""

from lib import ask, begin_write, case, refused

LOOKS = ["TABLE own", "TABLE implicit", "SELECT count(*) FROM pg_namespace WHERE oid = pg_my_temp_schema()", "TABLE explicit"]


def steps(db):
    db.setup("CREATE VIEW own AS SELECT pg_my_temp_schema()::int",
             "CREATE VIEW implicit AS SELECT cardinality(current_schemas(true)) - 2",
             "CREATE VIEW explicit AS SELECT cardinality(current_schemas(false)) - 1")
    maker, wrong = db.connect(), {}
    for look in LOOKS:
        asker = db.connect()
        maker.execute("CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT 1'; SELECT pg_temp.f(); DROP FUNCTION pg_temp.f()")
        begin_write(asker)
        if (got := ask(asker, look)) != 0 and (look == "TABLE explicit" or not refused(got)):
            wrong[look] = got
        asker.execute("ROLLBACK")
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True, replicas=0)
