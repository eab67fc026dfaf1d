"""AND CHAIN gives the next transaction the isolation level and access mode of the one that it ends.

Steps: a block chooses REPEATABLE READ by SET TRANSACTION, writes to a table with a deferred key, and makes a savepoint.
A batch has a statement that fails and then COMMIT, which the server skips. ROLLBACK AND CHAIN follows.
With CONTROL=1 the batch has no COMMIT.
Expected: the next transaction is repeatable read.
Before: it was read committed, with no error.
Cause: the skipped COMMIT left the deferred triggers noted as fired, so the options were not read back (internal/proxy/relay/commit.go).
"""

import os

from lib import Wire, bind, case, execute, message, parse, query


def steps(db):
    db.setup("CREATE TABLE t (k int PRIMARY KEY, v int)", "CREATE TABLE d (k int REFERENCES t DEFERRABLE INITIALLY DEFERRED)")
    session = Wire(db.connect())
    for sql in ["BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "INSERT INTO t VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET v = 2", "SAVEPOINT a"]:
        session.ask(query(sql))
    batch = ["INSERT INTO t VALUES (NULL, 0)"] + ([] if os.environ.get("CONTROL") else ["COMMIT"])
    got = session.ask(*[m for sql in batch for m in (parse(sql), bind(), execute())], message(b"S"))
    assert got.code == "23502", got
    session.ask(query("ROLLBACK AND CHAIN"))
    level = session.ask(query("SHOW transaction_isolation"))
    assert level == "repeatable read", f"the chained transaction is {level}"


case(steps, direct=True)
