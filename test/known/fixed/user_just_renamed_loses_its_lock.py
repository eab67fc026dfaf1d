"""A session's advisory lock is its own until it lets go, as on a direct connection.

Steps: a namesake of f() in another schema takes a session advisory lock. The role that a session logged in as is renamed to that schema's name,
so that $user leads there, and the session calls f() at once. That is done for five roles. With CONTROL=1 it calls f() 3 s later.
Expected: the session holds the lock, or gets an error.
Before: for most of them f() returned, and with no fault another session could take the lock. It was not seen without replicas.
Cause: the analysis went by the old name until the proxy had looked the login up again (Steering.Words in internal/proxy/relay/sight/steering.go).
"""

import os
import time

from lib import ask, case, failed, need


def steps(db):
    db.setup("CREATE FUNCTION f() RETURNS int RETURN 0")
    lost = 0
    for key, letter in enumerate("abcde"):
        login = db.role(f"guest{letter}")
        db.setup(f"CREATE SCHEMA lodger{letter} AUTHORIZATION guest{letter}",
                 f"CREATE FUNCTION lodger{letter}.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock({key}); RETURN 1; END'")
        session = db.connect(**login)
        need(ask(session, "SELECT f()") == 0, "the namesake ran too soon")
        db.setup(f"ALTER ROLE guest{letter} RENAME TO lodger{letter}", f"CREATE TABLE later{letter} ()")
        time.sleep(3 if os.environ.get("CONTROL") and not db.direct else 0)
        if not failed(got := ask(session, "SELECT f()")):
            need(got == 1, "the namesake did not run")
            lost += db.once(f"SELECT pg_try_advisory_xact_lock({key})", proxy=1) is True or ask(session, f"SELECT pg_advisory_unlock({key})") is False
    assert not lost, f"{lost} of 5 sessions lost their lock"


case(steps, direct=True)
