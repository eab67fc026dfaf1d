"""No session takes another's temporary schema for its own, even where backends that have one are shared.

Steps: new sessions each make and drop a temporary function. After each, another session writes in a block, and looks for its own temporary schema by intricate queries.
Expected: it finds none, as directly, or is refused.
Before: it found the other's, once 32 backends had been set apart.
Versions: 15 and 18
"""

from lib import ask, case, refused

MAKE = "CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT 1'; SELECT pg_temp.f(); DROP FUNCTION pg_temp.f()"
LOOKS = ["SELECT count(*) FROM pg_namespace n, pg_database d WHERE n.oid = pg_my_temp_schema()",
         "SELECT count(*) FROM pg_namespace n JOIN pg_class c ON c.relnamespace <> n.oid WHERE n.oid = pg_my_temp_schema()",
         "SELECT count(*) FROM (SELECT 0::oid a) t WHERE a <> pg_my_temp_schema()",
         "SELECT count(*) FROM (SELECT 0::oid) t WHERE oid <> pg_my_temp_schema()"]


def steps(db):
    db.setup("CREATE TABLE t (id serial)")
    asker, wrong = db.connect(), {}
    left = set(LOOKS)  # those that have yet to meet another's temporary schema
    for _ in range(2 if db.direct else 90):
        db.setup("BEGIN", "INSERT INTO t DEFAULT VALUES RETURNING id", MAKE, "COMMIT")
        for look in sorted(left):
            found = [ask(asker, sql) for sql in ("BEGIN", "INSERT INTO t DEFAULT VALUES RETURNING id", look, "ROLLBACK")][2]
            if found != 0:
                left.remove(look)
                if not refused(found):
                    wrong[look] = found
        if not left:
            break
    assert not wrong, f"a session that has no temporary schema found {wrong}"


case(steps, direct=True, replicas=0, backends=20)
