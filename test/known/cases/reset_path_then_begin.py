"""A RESET does not keep the next transaction from choosing its isolation level, however the startup search_path is spelt (W1).

Steps: a session logs in with options=-c search_path=app,public, and sends RESET ALL and BEGIN ISOLATION LEVEL REPEATABLE READ as one Query.
Expected: it succeeds, as it does directly.
Today: 25001.
Cause: internal/relay/resets.go, plainList, wants a space after each comma, which options can hardly hold. So setAgain uses a query, which takes the snapshot.
"""

from lib import ask, case, failed


def steps(db):
    session = db.connect(options="-c search_path=app,public")
    answer = ask(session, "RESET ALL; BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert not failed(answer), answer


case(steps, direct=True)
