"""The holder of a session advisory lock goes on after a failover.

Steps: a session takes a lock. The primary's host falls silent. With CONTROL=1 its postmaster is killed instead.
Expected: the unlock returns true.
Today: it gets FATAL 08006.
Cause: nothing shows that the backend had the lock until its server ended (MayHaveKeptLocks, in internal/proxy/relay/lifesigns).
"""

import os

from lib import ask, case, need, wait_for


def steps(db):
    wait_for(db.could_switch_over, "the standbys are not ready")
    holder = db.connect()
    holder.execute("SELECT pg_advisory_lock(1)")
    if os.environ.get("CONTROL"):
        db.fail_over()
    else:
        db.freeze(db.node_pids(db.primary()))
    need(db.writes_within(30, "CREATE TABLE IF NOT EXISTS t ()") is None, "no primary served within 30 s")
    answer = ask(holder, "SELECT pg_advisory_unlock(1)")
    assert answer is True, f"the unlock got {answer}"


case(steps)
