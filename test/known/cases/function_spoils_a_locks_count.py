"""A session advisory lock that a plain statement took outlasts a failover with its count (docs/session-state.md).

Steps: a session takes lock 1. It calls a function that takes and frees lock 2. The primary crashes. With CONTROL=1 there is no call.
Expected: pg_advisory_unlock(1) returns true.
Today: it gets FATAL 08006. Free text in place of that function does the same.
Cause: once code may have taken or freed a lock, the session's locks are read from pg_locks, which has no counts, and all of them
become uncounted (AllUncounted, in internal/proxy/relay/advisory/holder.go).
"""

import os

from lib import ask, case


def steps(db):
    db.setup("CREATE FUNCTION work() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_lock(2); PERFORM pg_advisory_unlock(2); END $$")
    session = db.connect()
    session.execute("SELECT pg_advisory_lock(1)")
    if not os.environ.get("CONTROL"):
        session.execute("SELECT work()")
    db.fail_over()
    got = ask(session, "SELECT pg_advisory_unlock(1)")
    assert got is True, f"the unlock got {got}"


case(steps)
