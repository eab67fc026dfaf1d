"""A setting that a function skips stays NULL, also if SQL's EXECUTE calls the function (S4, W1).

Steps: another session has made app.tenant on the backends. A new one sends PREPARE p AS SELECT enter(false), then EXECUTE p, and reads the setting.
  The function has no handler, does not fail, and the transaction could start over. CONTROL=1: a plain SELECT.
Expected: NULL.
Before: ''.
Cause: the proxy looked for a skipped setting in the EXECUTE, and not in the prepared statement.
"""
import os

from lib import case, value


def steps(db):
    db.setup("CREATE FUNCTION enter(really bool) RETURNS int LANGUAGE plpgsql AS "
             "$$BEGIN IF really THEN PERFORM set_config('app.tenant', '7', false); END IF; RETURN 1; END$$")
    db.strangers("SELECT enter(true)")
    session = db.connect()
    for sql in ["SELECT enter(false)"] if os.environ.get("CONTROL") else ["PREPARE p AS SELECT enter(false)", "EXECUTE p"]:
        session.execute(sql)
    got = value(session, "SELECT current_setting('app.tenant', true)")
    assert got is None, f"the setting reads {got!r}"


case(steps, direct=True)
