"""After a failover a session has its state, or gets an error (P3).

Steps: on PostgreSQL 15, a namesake of f() in the schema of a table's owner calls setseed. ALTER TABLE builds an exclusion constraint
over a caller of f(), which runs as that owner. The primary dies. With CONTROL=1 the command is CREATE INDEX.
Expected: random() follows the seed, or the session gets an error.
Before: it goes on without its seed.
Cause: of the commands that build an index, only CREATE INDEX counted the owner's schema (runsAsOwner in internal/shared/effects/statement.go).
"""

import os

from lib import ask, case, failed, value


def steps(db):
    db.setup("CREATE ROLE lodger; CREATE SCHEMA lodger AUTHORIZATION lodger; CREATE FUNCTION f() RETURNS int RETURN 0",
             "CREATE FUNCTION lodger.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'",
             "CREATE FUNCTION g(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN f(); END'",
             "CREATE TABLE sown AS SELECT 1 AS n; ALTER TABLE sown OWNER TO lodger")
    session, seeded = db.connect(), value(db.server(), "SELECT random() FROM setseed(0.5)")
    session.execute("CREATE INDEX ON sown (g(n))" if os.environ.get("CONTROL") else "ALTER TABLE sown ADD EXCLUDE (g(n) WITH =)")
    if not db.direct:
        db.fail_over()
    got = ask(session, "SELECT random()")
    assert failed(got) or got == seeded, "the session went on without its seed"


case(steps, direct=True, programs="PG_BIN_OLD")
