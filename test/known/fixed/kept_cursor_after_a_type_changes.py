"""A held cursor outlives a change to the type of one of its columns.

Steps: hold a cursor over an enum. Another session renames the label. Fetch a row, call a function that has a cursor of its own, and fetch again.
Expected: the new label, 1, and the new label, as directly.
Before: the old label, and then the call ends the session with FATAL 08006. A table's row type does that after ADD COLUMN too.
Cause: the proxy keeps the values as text, and the backend cannot read that back.
"""

import time

from lib import ask, case


def steps(db):
    db.setup("CREATE TYPE state AS ENUM ('old')", "CREATE TABLE t AS SELECT 'old'::state FROM generate_series(1, 2)",
             "CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS "
             "'DECLARE own CURSOR FOR SELECT 1; n int; BEGIN OPEN own; FETCH own INTO n; CLOSE own; RETURN n; END'")
    session = db.connect()
    session.execute("DECLARE held CURSOR WITH HOLD FOR TABLE t")
    db.setup("ALTER TYPE state RENAME VALUE 'old' TO 'new'")
    time.sleep(0.5)
    answers = [ask(session, sql) for sql in ("FETCH held", "SELECT one()", "FETCH held")]
    assert answers == ["new", 1, "new"], f"got {answers}"


case(steps, direct=True)
