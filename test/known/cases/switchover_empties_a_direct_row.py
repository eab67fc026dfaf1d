"""An operator's switchover does not empty an unlogged table unasked, also if a direct connection writes to it (operations.md, Switchover).

Steps: ask for a switchover. A lock on an emptied unlogged table delays the agent's last look for rows. Meanwhile a direct connection
writes the first row of an unlogged table in another database. With CONTROL=1 it does so just before that look.
Expected: the row is still there, or its write has failed.
Today: the switchover succeeds, and the table is empty.
Cause: direct connections are not drained, and the agent has listed the databases by then (internal/agent/unlogged.go).
"""

import os

from lib import ask, background, case, failed, need, value, wait_for

WAITERS = "SELECT count(*) FROM pg_locks WHERE relation = 'emptied'::regclass AND NOT granted"
WRITE = "INSERT INTO cache VALUES (1)"


def steps(db):
    db.setup("CREATE UNLOGGED TABLE emptied AS SELECT 1 AS n", "DELETE FROM emptied", "CREATE TABLE t (n int)", "CREATE DATABASE other")
    db.setup("CREATE UNLOGGED TABLE cache (n int)", dbname="other")
    wait_for(db.could_switch_over, "the standbys are not ready")
    block, locker, writer = db.connect(), db.server(), db.server(dbname="other")
    block.execute("BEGIN; INSERT INTO t VALUES (1)")  # the last look waits for it
    switchover = background(db.holdfast, "switchover")
    wait_for(lambda: any("beginning a switchover" in log.read_text(errors="replace") for log in db.root.rglob("*.log")), "the switchover did not begin")
    if os.environ.get("CONTROL"):
        written = ask(writer, WRITE)
        block.execute("COMMIT")
    else:
        locker.execute("BEGIN; LOCK emptied")
        block.execute("COMMIT")
        wait_for(lambda: switchover.done() or value(locker, WAITERS), "the agent did not look")
        written = ask(writer, WRITE)
        ask(locker, "ROLLBACK")
    switchover.result()
    need(not failed(rows := db.once("SELECT count(*) FROM cache", dbname="other")), rows)
    assert rows == 1 or failed(written), "the table is empty"


case(steps)
