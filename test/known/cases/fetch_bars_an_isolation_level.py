"""A FETCH from a cursor WITH HOLD takes no snapshot, so SET TRANSACTION may follow it.

Steps: a session declares a small one with a time in it. A block changes the time zone, fetches a row and sets its isolation level.
Expected: that succeeds, as directly.
Today: it gets 25001.
Cause: a query writes the row out again in the new zone, and giveUpSnapshot (internal/proxy/relay/cursors.go) cannot begin the block anew after a SET.
"""

from lib import ask, case, failed


def steps(db):
    session = db.connect()
    for sql in "DECLARE held CURSOR WITH HOLD FOR SELECT now()", "BEGIN", "SET LOCAL TIME ZONE 'Asia/Kathmandu'", "FETCH held":
        session.execute(sql)
    got = ask(session, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    assert not failed(got), f"SET TRANSACTION got {got}"


case(steps, direct=True, replicas=0)
