"""After a failover a session has what the code of an index or of statistics left it, or gets an error (P3).

Steps: such code calls setseed. Each session has it run by another command, some of which name no table, and the primary dies.
Expected: random() follows the seed, or the session gets an error. One whose table has such code only in a check goes on.
Before: each goes on without its seed.
Versions: 15 and 18
"""

from lib import ask, case, failed, value

COMMANDS = ["ANALYZE", "VACUUM ANALYZE checked, sown", "ANALYZE counted", "ANALYZE parent", "ANALYZE ordered", "REINDEX INDEX seeds",
            "REINDEX INDEX CONCURRENTLY seeds", "REINDEX SCHEMA public", "CLUSTER", "DO $$ BEGIN ANALYZE sown; END $$"]


def steps(db):
    db.setup("CREATE FUNCTION seed(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); RETURN 1; END'",
             "CREATE TABLE sown AS SELECT 1 AS n; CREATE INDEX seeds ON sown (seed(n)); ALTER TABLE sown CLUSTER ON seeds",
             "CREATE TABLE parent (n int) PARTITION BY LIST (n); CREATE TABLE child PARTITION OF parent DEFAULT",
             "INSERT INTO parent VALUES (1); CREATE INDEX ON child (seed(n))",
             "CREATE TABLE checked (n int CHECK (seed(n) = 1))", "CREATE TABLE counted AS SELECT 1 AS n",
             "CREATE TYPE pair AS (n int); CREATE FUNCTION compare(pair, pair) RETURNS int IMMUTABLE RETURN seed($1.n) - 1 + $1.n - $2.n",
             "CREATE FUNCTION less(pair, pair) RETURNS bool IMMUTABLE RETURN compare($1, $2) < 0",
             "CREATE FUNCTION same(pair, pair) RETURNS bool IMMUTABLE RETURN compare($1, $2) = 0",
             "CREATE OPERATOR < (leftarg = pair, rightarg = pair, function = less); CREATE OPERATOR = (leftarg = pair, rightarg = pair, function = same)",
             "CREATE OPERATOR CLASS pairs DEFAULT FOR TYPE pair USING btree AS OPERATOR 1 <, OPERATOR 3 =, FUNCTION 1 compare(pair, pair)",
             "CREATE TABLE ordered AS SELECT row(n)::pair AS p FROM generate_series(1, 3) n")
    db.connect().execute("ANALYZE counted")  # so that the proxy has the table as it was
    db.setup("CREATE STATISTICS counts ON (seed(n)) FROM counted")
    sessions, seeded = {command: db.connect() for command in COMMANDS}, value(db.server(), "SELECT random() FROM setseed(0.5)")
    for command, session in sessions.items():
        session.execute(command)
    plain = db.connect()
    plain.execute("VACUUM ANALYZE checked")
    if not db.direct:
        db.fail_over()
    lost = [command for command, session in sessions.items() if not failed(got := ask(session, "SELECT random()")) and got != seeded]
    assert not lost, f"these went on without their seed: {lost}"
    assert (got := ask(plain, "SELECT 1")) == 1, f"after a VACUUM that ran no such code, the session got {got}"


case(steps, direct=True)
