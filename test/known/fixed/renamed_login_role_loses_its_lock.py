"""A session's advisory lock is its own until it lets go, as on a direct connection.

Steps: in the schema lodger, a namesake of f() takes a session advisory lock. A login has the role guest by ALTER ROLE ... SET role.
guest is renamed to lodger, so that $user leads there, and the session calls f(). With CONTROL=1 the role has that name from the start.
Expected: the session holds the lock, or gets an error.
Before: f() returns, and with no fault another session can take the lock. The session's pg_advisory_unlock returns false.
Cause: the analysis went by the name that the login gave. Only SET ROLE made $user stand for any schema (Steering.Words in internal/proxy/relay/sight/steering.go).
"""

import os
import time

from lib import ask, case, failed, need


def steps(db):
    role = "lodger" if os.environ.get("CONTROL") else "guest"
    db.setup(f"CREATE ROLE {role}", f"CREATE SCHEMA lodger AUTHORIZATION {role}", "CREATE FUNCTION f() RETURNS int RETURN 0",
             "CREATE FUNCTION lodger.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock(7); RETURN 1; END'")
    clerk = db.role("clerk", f"IN ROLE {role}")
    db.setup(f"ALTER ROLE clerk SET role = {role}")
    session = db.connect(**clerk)
    need(ask(session, "SELECT current_user") == role, "the login has no role")
    db.setup("SELECT" if role == "lodger" else "ALTER ROLE guest RENAME TO lodger", "CREATE TABLE later ()")
    time.sleep(3)  # for the proxy to hear of it
    if failed(got := ask(session, "SELECT f()")):
        return
    need(got == 1, "the namesake did not run")
    assert ask(db.connect(proxy=1), "SELECT pg_try_advisory_lock(7)") is False, "another session took the lock"
    assert ask(session, "SELECT pg_advisory_unlock(7)") is not False, "the session does not hold its lock"


case(steps, direct=True)
