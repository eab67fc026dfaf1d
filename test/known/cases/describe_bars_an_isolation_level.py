"""Describe of a prepared statement takes no snapshot, so BEGIN can still choose a level after it.

Steps: a session has run PREPARE. One batch describes that statement and runs BEGIN ISOLATION LEVEL REPEATABLE READ.
With CONTROL=1 the Describe has a Sync of its own.
Expected: the block begins.
Today: it gets 25001 on a backend that lacked the statement.
Cause: probably the proxy first parses it there, which takes a snapshot.
"""

import os

from lib import Wire, bind, case, execute, message, parse, query


def steps(db):
    db.setup("CREATE TABLE t (k int)")
    for i in range(3):
        session = Wire(db.connect())
        session.ask(query(f"PREPARE p AS SELECT {i} FROM t"))
        db.crowd_out() if not db.direct else None
        describe = [message(b"D", b"Sp\0")]
        if os.environ.get("CONTROL"):
            session.ask(describe.pop(), message(b"S"))
        got = session.ask(*describe, parse("BEGIN ISOLATION LEVEL REPEATABLE READ"), bind(), execute(), message(b"S"))
        assert got == "BEGIN", f"BEGIN got {got}"
        session.ask(query("ROLLBACK"))


case(steps, direct=True)
