"""After a failover a session has its state, or gets an error (P3).

Steps: an index's function calls setseed. Each session builds such an index by another command, and the primary dies.
With CONTROL=1 the command is CREATE INDEX.
Expected: random() follows the seed, or the session gets an error.
Before: each goes on without its seed.
Versions: 15 and 18
"""

import os

from lib import ask, case, failed, value

COMMANDS = ["CREATE INDEX ON plain (seed(n))"] if os.environ.get("CONTROL") else [
    "REINDEX TABLE sown", "CLUSTER sown USING seeds", "VACUUM FULL sown"]


def steps(db):
    db.setup("CREATE FUNCTION seed(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'",
             "CREATE TABLE plain AS SELECT 1 AS n; CREATE TABLE sown AS SELECT 1 AS n; CREATE INDEX seeds ON sown (seed(n))")
    sessions, seeded = {command: db.connect() for command in COMMANDS}, value(db.server(), "SELECT random() FROM setseed(0.5)")
    for command, session in sessions.items():
        session.execute(command)
    if not db.direct:
        db.fail_over()
    lost = [command for command, session in sessions.items() if not failed(got := ask(session, "SELECT random()")) and got != seeded]
    assert not lost, f"these went on without their seed: {lost}"


case(steps, direct=True)
