"""An unmodified application gets the replies of a direct connection, and the manual lists every difference (W1, W2).

Steps: each new session calls a function that returns an unnamed refcursor, and fetches from "<unnamed portal 1>", as old scripts do.
Expected: its row.
Today: 34000 on any backend that has made one before.
Cause: the counter is the backend's, and no scrub resets it. The manual does not mention it.
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE FUNCTION report() RETURNS refcursor LANGUAGE plpgsql AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT 7; RETURN c; END'")
    for _ in range(10):
        with db.connect() as app:
            app.execute("BEGIN; SELECT report()")
            answer = ask(app, 'FETCH ALL IN "<unnamed portal 1>"')
            assert answer == 7, f"a new session got {answer}"


case(steps, direct=True)
