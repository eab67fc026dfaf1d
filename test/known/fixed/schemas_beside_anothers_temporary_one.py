"""current_schemas(true) works in a block, whatever others have done on its backend.

Steps: a session makes and drops a temporary function. Another begins a block on that backend, and then asks.
Expected: it gets its schemas, as directly.
Before: it got 55000.
Versions: 15 and 18
"""

from lib import ask, begin_write, case


def steps(db):
    maker, asker = db.connect(), db.connect()
    maker.execute("CREATE FUNCTION pg_temp.f() RETURNS int LANGUAGE sql AS 'SELECT 1'; SELECT pg_temp.f(); DROP FUNCTION pg_temp.f()")
    begin_write(asker)
    got = ask(asker, "SELECT current_schemas(true)")
    assert got == ["pg_catalog", "public"], f"it got {got}"


case(steps, direct=True, replicas=0)
