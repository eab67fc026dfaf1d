"""An interrupted PREPARE has no effect outside its session, so it never gets 08007 (docs/errors.md).

Steps: a session prepares a query that calls a function, and waits for a table's lock. Another replaces the function. The primary crashes.
With CONTROL=1 the function stays as it is.
Expected: the PREPARE succeeds, or gets 40001.
Today: it gets 08007.
Cause: mayHaveWrittenUnmarked (internal/proxy/relay/recover.go) takes it for a read that may have run the new definition.
"""

import os

from lib import Wire, background, case, failed, query, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (k int)", "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    locker, session, server = db.connect(proxy=1), Wire(db.connect()), db.server()
    locker.execute("BEGIN")
    locker.execute("LOCK t")
    answer = background(session.ask, query("PREPARE p AS SELECT f() FROM t"))
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass AND NOT granted"), "the PREPARE did not wait")
    if not os.environ.get("CONTROL"):
        db.connect().execute("CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 2'")
    db.fail_over()
    locker.close()
    got = answer.result()
    assert not failed(got) or got.code == "40001", f"the PREPARE got {got}"


case(steps)
