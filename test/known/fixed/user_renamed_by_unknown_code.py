"""A session's advisory lock is its own, also when code that is not understood renames its role from another database.

Steps: as user_renamed_elsewhere_loses_its_lock, but a DO outside a block runs the ALTER ROLE from a row.
Expected: the session holds the lock, or gets an error.
Before: for some of them f() returned, and with no fault another session could take the lock.
Versions: 15 and 18
"""

from lib import ask, case, failed, need


def steps(db):
    db.setup("CREATE FUNCTION f() RETURNS int RETURN 0")
    db.setup("CREATE TABLE jobs (id int, sql text)", dbname="postgres")
    lost = 0
    for key in range(6):
        login = db.role(f"guest{key}")
        db.setup(f"CREATE SCHEMA lodger{key} AUTHORIZATION guest{key}",
                 f"CREATE FUNCTION lodger{key}.f() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_lock({key}); RETURN 1; END'")
        session = db.connect(**login)
        need(ask(session, "SELECT f()") == 0, "the namesake ran too soon")
        db.setup(f"INSERT INTO jobs VALUES ({key}, 'ALTER ROLE guest{key} RENAME TO lodger{key}')",
                 f"DO $$BEGIN EXECUTE (SELECT sql FROM jobs WHERE id = {key}); END$$", dbname="postgres")
        if not failed(got := ask(session, "SELECT f()")):
            need(got == 1, "the namesake did not run")
            lost += db.once(f"SELECT pg_try_advisory_xact_lock({key})", proxy=1) is True or ask(session, f"SELECT pg_advisory_unlock({key})") is False
    assert not lost, f"{lost} of 6 sessions lost their lock"


case(steps, direct=True)
