"""After a failover a session has its state, or gets an error (P3).

Steps: in the schema lodger, a namesake of f() calls setseed. A block takes on a role, which is then renamed to lodger, so that
$user leads there. It calls f(), and the primary dies. With CONTROL=1 the role is renamed first.
Expected: random() follows the seed, or the session gets an error.
Before the fix: it went on without its seed.
Cause: the analysis went by the name that the session gave (internal/proxy/relay/sight/steering.go).
"""

import os

from lib import ask, case, failed, need, value

RENAME = "ALTER ROLE guest RENAME TO lodger"


def steps(db):
    db.setup("CREATE ROLE guest", "CREATE SCHEMA lodger AUTHORIZATION guest", "CREATE FUNCTION f() RETURNS int RETURN 0",
             "CREATE FUNCTION lodger.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'")
    session, seeded = db.connect(), value(db.server(), "SELECT random() FROM setseed(0.5)")
    if control := os.environ.get("CONTROL"):
        db.setup(RENAME)
    session.execute(f"BEGIN; SELECT pg_current_xact_id(); SET LOCAL ROLE {'lodger' if control else 'guest'}")
    db.setup("SELECT" if control else RENAME, "CREATE TABLE later ()")
    need(value(session, "SELECT f()") == 1, "the namesake did not run")
    session.execute("COMMIT")
    db.fail_over()
    got = ask(session, "SELECT random()")
    assert failed(got) or got == seeded, "the session went on without its seed"


case(steps)
