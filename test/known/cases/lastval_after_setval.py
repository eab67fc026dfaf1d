"""lastval() follows a setval of the sequence that was last drawn on (W1, S8).

Steps: nextval('s'), setval('s', 500) and lastval(), each by itself, while another session draws on another sequence in between.
Expected: 500, as directly.
Today: 55000, "lost with the server connection", although nothing has failed.
Cause: on a backend whose values were discarded, the server has no lastval after a setval, and Request.Missed (relay/currval/request.go) then marks it Lost on purpose. No page says so.
"""

import time

from lib import ask, case


def steps(db):
    db.setup("CREATE SEQUENCE s", "CREATE SEQUENCE other")
    time.sleep(0.5)
    for _ in range(5):
        session = db.connect()
        for sql in "SELECT nextval('s')", "SELECT setval('s', 500)", "SELECT lastval()":
            answer = ask(session, sql)
            db.once("SELECT nextval('other')")
        assert answer == 500, f"lastval() gave {answer}"


case(steps, direct=True)
