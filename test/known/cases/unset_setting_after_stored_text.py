"""A custom setting that nothing has made reads as NULL after dynamic SQL.

Steps: a function splices a condition from a table into a query. Others take the idle backends, and the session reads a setting that no stored code or other client has named.
Expected: NULL, as directly.
Today: 55000, until the session sets it or connects again.
Cause: free text could have made it, and no SQL lists custom settings (relay/custom/unasked.go).
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE FUNCTION look(condition text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT WHERE %s', condition); END $$",
             "CREATE TABLE filters AS SELECT '1 = 1' AS condition")
    session = db.connect()
    session.execute("SELECT look(condition) FROM filters")
    rivals = [db.connect() for _ in range(10)]
    for rival in rivals:
        rival.execute("BEGIN; SELECT pg_current_xact_id()")
    got = ask(session, "SELECT current_setting('app.debug', true)")
    assert got is None, f"in place of NULL it got {got}"


case(steps, direct=True)
