"""A procedure that commits and uses dynamic SQL does not keep others from a foreign table.

Steps: a procedure deletes from a table named by its argument, commits, and works for 13 s. Nothing touches synchronous_commit. Meanwhile another session
reads a foreign table.
Expected: both succeed, as directly.
Today: 57P03 after 9.5 s.
Cause: free text counts as turning synchronous_commit off (internal/shared/control/server/turns.go).
"""

import time

from lib import ask, background, case, failed

JOB = "CREATE PROCEDURE purge(tab text, secs int) LANGUAGE plpgsql AS $$BEGIN EXECUTE 'DELETE FROM ' || tab; COMMIT; PERFORM pg_sleep(secs); END$$"


def steps(db):
    login = db.login()
    db.setup("CREATE DATABASE r")
    db.setup("CREATE TABLE t (n int)", dbname="r")
    db.setup("CREATE EXTENSION postgres_fdw", "CREATE TABLE t (n int)", JOB,
             f"CREATE SERVER r FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{login['port']}', dbname 'r', sslmode 'disable')",
             f"CREATE USER MAPPING FOR PUBLIC SERVER r OPTIONS (user '{login['user']}', password '{login['password']}')",
             "CREATE FOREIGN TABLE far (n int) SERVER r OPTIONS (table_name 't')")
    job = background(db.once, "CALL purge('t', 13)")
    time.sleep(1.5)
    got = {"read": db.once("SELECT count(*) FROM far"), "job": job.result()}
    assert not any(map(failed, got.values())), got


case(steps, direct=True)
