"""lastval() survives a temporary table, and DDL in its own block (S8).

Steps: a session inserts into a table with a serial column, and others take its backend. It makes a temporary table.
In a block, it then drops a table that does not exist, and asks for lastval(). No function is called.
Expected: its own value, as directly.
Today: 55000, "lastval is not yet defined in this session", with no fault.
Cause: after any statement with effects.Holds, Request.Lend (internal/proxy/relay/currval/request.go) counts lastval as changed, and this backend has none.
"""

from lib import ask, begin_write, case


def steps(db):
    db.setup("CREATE TABLE t (id serial)")
    session = db.connect()
    session.execute("INSERT INTO t DEFAULT VALUES")
    for _ in range(8):
        begin_write(db.connect())
    for sql in "CREATE TEMP TABLE x (id serial)", "BEGIN", "DROP TABLE IF EXISTS old":
        session.execute(sql)
    assert (got := ask(session, "SELECT lastval()")) == 1, f"it got {got}"


case(steps, direct=True, replicas=0)
