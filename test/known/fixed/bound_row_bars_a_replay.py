"""A block that has seen its time is replayed if it casts a bound value to a row, and that value spells no 'now'.

Steps: a block inserts a row whose default is now(), and is shown that. It casts a parameter that has a full timestamp to the table's row type. The primary crashes, and it commits. With CONTROL=1 there is no cast.
Expected: it commits, with the time that it was shown.
Before: 40001, cause hidden_clock.
Cause: a function in FROM counted as stored text, though the proxy had its arguments.
"""

import os

from lib import ask, case, failed, value


def steps(db):
    db.setup("CREATE TABLE t (n int PRIMARY KEY, created timestamptz DEFAULT now())")
    session = db.connect()
    value(session, "BEGIN")
    shown = value(session, "INSERT INTO t (n) VALUES (1) RETURNING created")
    column = "str" if os.environ.get("CONTROL") else "(str::t).*"
    session.execute(f"SELECT {column} FROM unnest(%s::text[]) str", [[f'(1,"{shown}")']])
    db.fail_over()
    answer = ask(session, "COMMIT")
    assert not failed(answer), answer
    assert value(session, "SELECT created FROM t") == shown, "the row has another time"


case(steps)
