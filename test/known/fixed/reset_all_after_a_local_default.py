"""RESET ALL leaves a session the same settings as on a direct connection.

Steps: a session sets work_mem, and then runs BEGIN, SET LOCAL work_mem TO DEFAULT, RESET ALL and COMMIT.
Expected: it keeps its value, since the server's RESET ALL passes over a setting that is at its default for the moment.
Before: it has the default.
"""

from lib import case


def steps(db):
    session = db.connect()
    for sql in "SET work_mem = '9MB'", "BEGIN", "SET LOCAL work_mem TO DEFAULT", "RESET ALL", "COMMIT":
        session.execute(sql)
    got = db.everywhere(session, "SHOW work_mem")
    assert got == {"9MB"}, f"in place of 9MB it got {got}"


case(steps, direct=True, replicas=0)
