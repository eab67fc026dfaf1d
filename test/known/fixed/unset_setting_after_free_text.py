"""A custom setting that nothing has made reads as NULL after dynamic SQL.

Steps: a function splices a condition into a query. The session then reads a setting that no stored code or other client has named.
Expected: NULL, as directly.
Before: 55000, until the session sets it or connects again.
Cause: free text could have made it, and no SQL lists custom settings (CheckUnnamed in relay/custom/unasked.go).
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE FUNCTION look(condition text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT WHERE %s', condition); END $$")
    session = db.connect()
    session.execute("SELECT look(%s)", ["1 = 1"])
    got = ask(session, "SELECT current_setting('app.debug', true)")
    assert got is None, f"in place of NULL it got {got}"


case(steps, direct=True)
