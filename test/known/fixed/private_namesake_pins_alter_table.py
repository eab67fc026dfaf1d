"""An object that a session cannot reach does not pin it, so it carries on after a failover.

Steps: in lodger's own schema, which clerk may not use, a namesake of f() calls setseed. clerk adds a column to a table of its own,
with a default that calls f() through a function. The primary dies while that session is idle. With CONTROL=1 there is no namesake.
Expected: the session carries on.
Before: it was pinned, and ended.
Cause: every ALTER TABLE counted as run by any role, and not only by those that the session may become.
"""

import os

from lib import ask, case


def steps(db):
    db.setup("CREATE ROLE lodger; CREATE SCHEMA lodger AUTHORIZATION lodger; CREATE FUNCTION f() RETURNS int RETURN 0",
             "CREATE FUNCTION g() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN f(); END'")
    if not os.environ.get("CONTROL"):
        db.setup("CREATE FUNCTION lodger.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'")
    clerk = db.role("clerk")
    db.setup("CREATE TABLE plain (n int); ALTER TABLE plain OWNER TO clerk")
    session = db.connect(**clerk)
    session.execute("ALTER TABLE plain ADD m int DEFAULT g()")
    db.fail_over()
    assert (got := ask(session, "SELECT 1")) == 1, f"the idle session got {got}"


case(steps)
