"""After a failover a session has its state, or gets an error (P3).

Steps: an index's function calls setseed. A session runs ANALYZE on the table, and the primary dies. With CONTROL=1 it calls the function.
Expected: random() follows the seed, or the session gets an error.
Before: it goes on without its seed.
Versions: 15 and 18
"""

import os

from lib import ask, case, failed, value


def steps(db):
    db.setup("CREATE FUNCTION seed(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'",
             "CREATE TABLE sown AS SELECT 1 AS n; CREATE INDEX ON sown (seed(n))")
    session, seeded = db.connect(), value(db.server(), "SELECT random() FROM setseed(0.5)")
    session.execute("SELECT seed(1)" if os.environ.get("CONTROL") else "ANALYZE sown")
    db.fail_over()
    got = ask(session, "SELECT random()")
    assert failed(got) or got == seeded, "the session went on without its seed"


case(steps)
