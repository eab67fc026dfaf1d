"""A session's advisory lock is its own until it lets go, as on a direct connection.

Steps: a namesake of f() in another schema takes a session advisory lock. The role that a session logged in as is renamed to that schema's name
from another database, so that $user leads there, and the session calls f() at once. That is done for six roles, in three ways.
Expected: the session holds the lock, or gets an error.
Before: for some of them f() returned, and with no fault another session could take the lock.
Versions: 15 and 18
"""

from lib import ask, case, failed, need

RENAMES = [["ALTER ROLE guest{0} RENAME TO lodger{0}"], ["BEGIN", "ALTER USER guest{0} RENAME TO lodger{0}", "CREATE TABLE {0} ()", "COMMIT"],
           ["DO $$BEGIN EXECUTE format('ALTER ROLE %I RENAME TO %I', lower('GUEST{0}'), lower('LODGER{0}')); END$$"]]


def steps(db):
    db.setup("CREATE FUNCTION f() RETURNS int RETURN 0")
    lost = 0
    for key, letter in enumerate("abcdef"):
        login = db.role(f"guest{letter}")
        db.setup(f"CREATE SCHEMA lodger{letter} AUTHORIZATION guest{letter}",
                 f"CREATE FUNCTION lodger{letter}.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock({key}); RETURN 1; END'")
        session = db.connect(**login)
        need(ask(session, "SELECT f()") == 0, "the namesake ran too soon")
        db.setup(*(sql.format(letter) for sql in RENAMES[key % 3]), dbname="postgres")
        if not failed(got := ask(session, "SELECT f()")):
            need(got == 1, "the namesake did not run")
            lost += db.once(f"SELECT pg_try_advisory_xact_lock({key})", proxy=1) is True or ask(session, f"SELECT pg_advisory_unlock({key})") is False
    assert not lost, f"{lost} of 6 sessions lost their lock"


case(steps, direct=True)
