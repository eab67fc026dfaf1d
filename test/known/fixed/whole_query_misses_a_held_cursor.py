"""A held cursor behaves as directly, or the session gets an explicit error (J1, I7).

Steps: a table has DEFAULT now(). A session declares a small cursor WITH HOLD over 'old'. It then sends one Query: an insert, COMMIT, an insert, CLOSE ALL,
and a DECLARE of the same name over 'new'. It fetches. With CONTROL=1 the column has no default.
Expected: 'new', as directly, or an error.
Before: 'old', from the cursor that was closed. Without the CLOSE ALL, the second DECLARE succeeds where a server gives 42P03.
"""

import os

from lib import ask, case, failed


def steps(db):
    db.setup(f"CREATE TABLE log (at timestamptz {'' if os.environ.get('CONTROL') else 'DEFAULT now()'})")
    session = db.connect()
    session.execute("DECLARE c CURSOR WITH HOLD FOR SELECT 'old'")
    answer = ask(session, "INSERT INTO log DEFAULT VALUES; COMMIT; INSERT INTO log DEFAULT VALUES; CLOSE ALL; DECLARE c CURSOR WITH HOLD FOR SELECT 'new'")
    if failed(answer):
        assert answer.code == "0A000", f"the Query got {answer}"
        return
    assert (row := ask(session, "FETCH c")) == "new", f"FETCH gave {row!r}, from the cursor that was closed"


case(steps, direct=True)
