"""At repeatable read, a query behind LOCK sees what the lock's last holder committed, also after RESET and SET CONSTRAINTS.

Steps: log in with a custom setting. BEGIN at repeatable read, RESET ALL, SET CONSTRAINTS ALL DEFERRED.
Another session inserts a row. LOCK the table and count its rows.
Expected: 1, or an error.
Before: 0. With CONTROL=1, which leaves SET CONSTRAINTS out, it is 1.
Cause: the proxy took the snapshot, counting on a later start-over. After SET CONSTRAINTS the transaction could no longer start over.
"""

from lib import *


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    session = db.connect(options="-c app.tenant=7")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute("RESET ALL")
    if not os.environ.get("CONTROL"):
        session.execute("SET CONSTRAINTS ALL DEFERRED")
    db.setup("INSERT INTO t VALUES (1)")
    ask(session, "LOCK t")
    count = ask(session, "SELECT count(*) FROM t")
    assert failed(count) or count == 1, f"under its lock it counted {count} rows of 1"


case(steps, direct=True)
