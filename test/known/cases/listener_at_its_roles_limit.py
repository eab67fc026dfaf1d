"""A role's only client can listen and write under CONNECTION LIMIT 1.

Steps: log in as such a role, LISTEN, and open a write transaction.
Expected: both succeed, as directly.
Today: 53300 after 7.5 s.
Cause: the backend that listens for the database is a second connection of the role's.
"""

from lib import ask, begin_write, case, failed


def steps(db):
    session = db.connect(**db.role("worker", "CONNECTION LIMIT 1"))
    answers = [ask(session, "LISTEN jobs"), begin_write(session)]
    assert not any(map(failed, answers)), f"LISTEN and the write got {answers}"


case(steps, direct=True)
