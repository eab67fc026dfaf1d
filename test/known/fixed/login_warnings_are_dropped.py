"""A client is given the warnings of a login, as on a direct connection (logins.md, Warnings).

Versions: 15 and 18
Steps: give a database a collation version that the library does not have, and log in several times.
Refresh the version, and log in again.
Expected: one warning at each login but the last.
Before: a shared backend's were passed to no client.
"""

from psycopg.conninfo import make_conninfo

from lib import case


def steps(db):
    def warnings():
        login = make_conninfo(**{**db.login(), "dbname": "other"})
        return db.pg("psql", "-XAt", "-d", login, "-c", "SELECT 1").stdout.count("WARNING")

    db.setup("CREATE DATABASE other", "UPDATE pg_database SET datcollversion = '1' WHERE datname = 'other'")
    assert (counts := [warnings() for _ in range(3)]) == [1] * 3, f"the logins had {counts} warnings"
    db.setup("UPDATE pg_database SET datcollversion = NULL WHERE datname = 'other'")
    assert warnings() == 0, "the warning has outlasted its cause"


case(steps, direct=True)
