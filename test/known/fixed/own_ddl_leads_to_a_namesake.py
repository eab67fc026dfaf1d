"""After a failover a session has its state, or gets an error (P3).

Steps: in schemas off the path, a namesake of f() calls setseed. A block renames one onto its path, moves the function there, or gives
a caller a path that leads to it. It calls f() and rolls back, which leaves the seed. The primary dies. With CONTROL=1 the block commits.
Expected: random() follows the seed, or the session gets an error.
Before: each goes on without its seed.
Cause: objects were left out by the catalog from before the block's own DDL (Steering.Words in internal/proxy/relay/sight/steering.go).
"""

import os

from lib import ask, case, failed, need, value

FORMS = {
    "one": ["ALTER SCHEMA one RENAME TO live", "SELECT f_one()"],
    "two": ["ALTER FUNCTION two.f_two SET SCHEMA front", "SELECT f_two()"],
    "three": ["ALTER FUNCTION g SET search_path = three", "SELECT g()"],
}


def steps(db):
    db.setup("CREATE SCHEMA front", "CREATE FUNCTION g() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN f_three(); END'")
    for schema in FORMS:
        db.setup(f"CREATE SCHEMA {schema}", f"CREATE FUNCTION f_{schema}() RETURNS int RETURN 0",
                 f"CREATE FUNCTION {schema}.f_{schema}() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'")
    sessions, seeded = {}, value(db.server(), "SELECT random() FROM setseed(0.5)")
    for ddl, call in FORMS.values():
        session = sessions[ddl] = db.connect()
        for sql in "SET search_path = live, front, public", "BEGIN", ddl:
            session.execute(sql)
        need(value(session, call) == 1, f"the namesake did not run after {ddl}")
        session.execute("COMMIT" if os.environ.get("CONTROL") else "ROLLBACK")
    if not db.direct:
        db.fail_over()
    lost = [ddl for ddl, session in sessions.items() if not failed(got := ask(session, "SELECT random()")) and got != seeded]
    assert not lost, f"these went on without their seed: {lost}"


case(steps, direct=True)
