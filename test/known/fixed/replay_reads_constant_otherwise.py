"""A replay stores what its first run stored, or ends with 40001 (P4).

Steps: a block inserts a table's name into a regclass column. Make a table of that name earlier in the search path. Fail over, and commit.
Expected: the first table, or 40001 and no row.
Before: the new table is stored.
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE b.u (); CREATE TABLE b.r (v regclass)")
    session = db.connect()
    for sql in "SET search_path = a, b", "BEGIN", "INSERT INTO r VALUES ('u')":
        session.execute(sql)
    db.setup("CREATE TABLE a.u ()")
    db.fail_over()
    answer, stored = ask(session, "COMMIT"), db.once("SELECT v::text FROM b.r")
    assert stored == (None if failed(answer) else "b.u"), f"the commit gave {answer!r}, and stored {stored!r}"


case(steps)
