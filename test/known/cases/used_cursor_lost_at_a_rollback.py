"""A cursor WITH HOLD that was declared in an earlier transaction outlasts a rollback, though code has fetched from it.

Steps: a session declares a small one. A later block writes, has a function fetch a row from it, and rolls back.
Expected: FETCH gives the second row, as directly.
Today: it gets 34000.
Cause: returnCursors (internal/proxy/relay/cursorcopy.go) declares it within the block, and the proxy cannot tell how far the code has moved it.
"""

from lib import ask, case


def steps(db):
    db.setup("CREATE TABLE t (k int)",
             "CREATE FUNCTION next(c refcursor) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN FETCH c INTO n; RETURN n; END $$")
    session = db.connect()
    for sql in "DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 3)", "BEGIN", "INSERT INTO t VALUES (1)", "SELECT next('held')", "ROLLBACK":
        session.execute(sql)
    got = ask(session, "FETCH held")
    assert got == 2, f"FETCH gives {got}"


case(steps, direct=True, replicas=0)
