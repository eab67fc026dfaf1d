"""A role that may not call set_config can still use SET and write.

Steps: set_config is revoked from PUBLIC. A session of a plain role runs SET, and then inserts on several backends.
Expected: each insert stores that value, as directly.
Today: it gets an error, and the session can end.
Cause: the proxy gives a backend the session's settings by set_config, with the client's rights.
"""

from lib import ask, case


def steps(db):
    clerk = db.role("clerk")
    db.setup("CREATE TABLE t (v text)", "GRANT ALL ON t TO clerk", "REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC")
    session = db.connect(**clerk)
    ask(session, "SET work_mem = '9MB'")
    got = db.everywhere(session, "INSERT INTO t VALUES (current_setting('work_mem')) RETURNING v", **clerk)
    assert got == {"9MB"}, f"in place of 9MB it got {got}"


case(steps, direct=True)
