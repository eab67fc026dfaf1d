"""lastval survives a block that makes a table and calls a function which draws nothing (S8).

Steps: a session inserts into a table with a serial column. Another session then draws on that backend. The first makes a table and calls a function in one block,
and asks for lastval. CONTROL=1 leaves the call out.
Expected: its own value, as directly.
Today: 55000, with no fault. currval still works.
Cause (from reading only): Request.Note (internal/proxy/relay/currval/request.go) counts code after DDL as drawing on anything, and the backend has no lastval to read back.
"""

import os
import time

from lib import ask, case


def steps(db):
    db.setup("CREATE TABLE t (id serial)", "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$")
    time.sleep(1)
    session, other = db.connect(), db.connect()
    for who in session, other:
        who.execute("INSERT INTO t DEFAULT VALUES")
    for sql in "BEGIN", "CREATE TABLE more (id int)", "SELECT 1" if os.environ.get("CONTROL") else "SELECT f()", "COMMIT":
        session.execute(sql)
    other.execute("INSERT INTO t DEFAULT VALUES")
    assert (got := ask(session, "SELECT lastval()")) == 1, f"lastval gave {got}"


case(steps, direct=True)
