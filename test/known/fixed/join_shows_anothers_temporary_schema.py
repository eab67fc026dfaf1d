"""No session takes another's temporary schema for its own, whatever it joins pg_namespace to.

Steps: a session makes and drops a temporary function. Another begins a block on that backend, and then asks whether its own temporary schema is empty.
Expected: it finds no such schema, as directly, or is refused.
Before: it found the other's.
Versions: 15 and 18
"""

from lib import ask, begin_write, case, refused

EMPTY = """SELECT count(*) FROM (SELECT oid FROM pg_namespace) n LEFT JOIN pg_class c ON c.relnamespace = n.oid
           WHERE n.oid = pg_my_temp_schema() AND c.oid IS NULL"""


def steps(db):
    maker, asker = db.connect(), db.connect()
    maker.execute("CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT 1'; SELECT pg_temp.f(); DROP FUNCTION pg_temp.f()")
    begin_write(asker)
    found = ask(asker, EMPTY)
    assert found == 0 or refused(found), f"a session that has no temporary schema found {found}"


case(steps, direct=True, replicas=0)
