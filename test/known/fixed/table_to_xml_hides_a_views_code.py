"""After a failover a session has its state, or gets an error (P3).

Steps: a view's function calls setseed. A session reads the view by table_to_xml, and the primary dies. With CONTROL=1 it selects from the view.
Expected: random() follows the seed, or the session gets an error.
Before the fix: it went on without its seed.
Cause: the function had fixed effects, and led to no table's code (internal/shared/effects/call.go).
"""

import os

from lib import ask, case, failed, value


def steps(db):
    db.setup("CREATE FUNCTION seed() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'", "CREATE VIEW v AS SELECT seed()")
    session, seeded = db.connect(), value(db.server(), "SELECT random() FROM setseed(0.5)")
    session.execute("TABLE v" if os.environ.get("CONTROL") else "SELECT table_to_xml('v', true, true, '')")
    db.fail_over()
    got = ask(session, "SELECT random()")
    assert failed(got) or got == seeded, "the session went on without its seed"


case(steps)
