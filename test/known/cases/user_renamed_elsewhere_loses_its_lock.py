"""A session's advisory lock is its own until it lets go, as on a direct connection.

Steps: a namesake of f() in another schema takes a session advisory lock. The role that a session logged in as is renamed to that schema's name
from another database, so that $user leads there, and the session calls f() at once. That is done for five roles. With CONTROL=1 it calls f() 3 s later.
Expected: the session holds the lock, or gets an error.
Today: for some of them f() returns, and with no fault another session can take the lock.
Cause: the analysis goes by the old name until the agent's next look at this database's catalog, since DDL is announced only in its own.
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
        db.setup(f"ALTER ROLE guest{letter} RENAME TO lodger{letter}", dbname="postgres")
        time.sleep(3 if os.environ.get("CONTROL") and not db.direct else 0)
        if not failed(got := ask(session, "SELECT f()")):
            need(got == 1, "the namesake did not run")
            lost += db.once(f"SELECT pg_try_advisory_xact_lock({key})", proxy=1) is True or ask(session, f"SELECT pg_advisory_unlock({key})") is False
    assert not lost, f"{lost} of 5 sessions lost their lock"


case(steps, direct=True)
