"""An object that a session cannot reach does not pin it, so it carries on after a failover.

Steps: a view in a schema that clerk may not use calls setseed. clerk calls table_to_xml for a plain table, by a constant name.
The primary dies while that session is idle. With CONTROL=1 there is no such view.
Expected: the session carries on.
Today: it has been pinned, and ends with 08006.
Cause: any table_to_xml counts as a read of every relation (readsTables in internal/shared/effects/call.go).
"""

import os

from lib import ask, case


def steps(db):
    db.setup("CREATE TABLE plain AS SELECT 1 AS n; GRANT SELECT ON plain TO PUBLIC; CREATE SCHEMA private")
    if not os.environ.get("CONTROL"):
        db.setup("CREATE VIEW private.sample AS SELECT random() FROM setseed(0.5)")
    session = db.connect(**db.role("clerk"))
    session.execute("SELECT table_to_xml('public.plain', true, true, '')")
    db.fail_over()
    assert (got := ask(session, "SELECT 1")) == 1, f"the idle session got {got}"


case(steps)
