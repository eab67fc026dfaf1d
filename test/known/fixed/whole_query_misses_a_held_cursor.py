"""A held cursor behaves as directly, or the session gets an explicit error (J1, I7).

Steps: a table's default is now(), statement_timestamp() or current_query(). A session declares a small cursor WITH HOLD over 'old'.
It then sends one Query: an insert, COMMIT, an insert, CLOSE ALL, and a DECLARE of the same name over 'new'. It fetches.
Expected: 'new', as directly. Except with now(), the Query may get 0A000, and then does nothing.
Before: 'old', from the cursor that was closed.
"""

from lib import ask, case, failed, value


def fetches(db, function, may_refuse):
    db.setup(f"CREATE TABLE {function} (v text DEFAULT {function}())")
    session, insert = db.connect(), f"INSERT INTO {function} DEFAULT VALUES"
    session.execute("DECLARE c CURSOR WITH HOLD FOR SELECT 'old'")
    answer = ask(session, f"{insert}; COMMIT; {insert}; CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SELECT 'new'")
    got = answer.code if failed(answer) else None, ask(session, "FETCH c"), value(session, f"SELECT count(*) FROM {function}")
    assert got == (None, "new", 2) or may_refuse and got == ("0A000", "old", 0), f"with {function}() the error, the row and the count were {got}"


def steps(db):
    fetches(db, "now", False)
    fetches(db, "statement_timestamp", True)
    fetches(db, "current_query", True)


case(steps, direct=True)
