"""A block with a deferred foreign key commits although an open savepoint has become read-only.

Steps: insert a valid child row, SAVEPOINT, SET TRANSACTION READ ONLY, COMMIT.
Expected: COMMIT, as directly.
Today: 25006.
Cause: the proxy fires deferred triggers within the savepoint, which a COMMIT ends first.
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE TABLE parent (id int PRIMARY KEY)", "INSERT INTO parent VALUES (1)",
             "CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED)")
    session = db.connect()
    for sql in "BEGIN", "INSERT INTO child VALUES (1)", "SAVEPOINT s", "SET TRANSACTION READ ONLY":
        session.execute(sql)
    answer = ask(session, "COMMIT")
    assert answer == "COMMIT", f"it got {answer}"


case(steps, direct=True)
