"""A write whose backend was terminated does not take effect.

Steps: a write's backend is stopped, as if it were waiting for a core. A direct connection terminates it, and the primary crashes. With CONTROL=1 the backend is not stopped.
Expected: the write fails, and nothing is stored.
Today: it runs again on the new primary, and commits.
Cause: the backend dies before it can say FATAL, and the WAL does not show a signal.
"""

import os

from lib import ask, background, case, need, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    holder, server, waiters = db.server(), db.server(), []
    holder.execute("BEGIN; LOCK t")
    write = background(ask, db.connect(), "INSERT INTO t VALUES (1)")
    wait_for(lambda: waiters.extend(db.processes(db.primary(), "wait_event = 'relation' AND usename = user")) or waiters, "the write did not wait")
    if not os.environ.get("CONTROL"):
        db.freeze(waiters)
    need(value(server, f"SELECT pg_terminate_backend({waiters[0]})"), "the backend was not signalled")
    if os.environ.get("CONTROL"):
        write.result()
    db.fail_over()
    answer, rows = write.result(), db.once("SELECT count(*) FROM t")
    need(rows in (0, 1), rows)
    assert rows == 0, f"the terminated write got {answer}, and its row is stored"


case(steps)
