"""An interrupted read of a plain table has had no effect, so it never gets 08007 (docs/errors.md).

Steps: in a database with one plain table, table_to_xml waits for that table's lock. The primary crashes.
With CONTROL=query the read is by query_to_xml. With CONTROL=dyn a function updates the table by a name that %I quotes,
and with CONTROL=free the database also has an unused function that splices free text, for which docs/effects.md allows 08007.
Expected: the statement succeeds, or gets 40001.
Today: it gets 08007.
Cause: table_to_xml always counts as acting outside its transaction (internal/shared/effects/builtins.go).
"""

import os

from lib import Wire, background, case, failed, query, value, wait_for


def steps(db):
    control = os.environ.get("CONTROL", "")
    db.setup("CREATE TABLE t (k int)")
    sql = "SELECT query_to_xml('SELECT k FROM t', false, false, '')" if control else "SELECT table_to_xml('t', false, false, '')"
    if control in ("dyn", "free"):
        db.setup("CREATE FUNCTION dyn(n text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('UPDATE %I SET k = 1', n); END $$")
        sql = "SELECT dyn('t')"
    if control == "free":
        db.setup("CREATE FUNCTION free(x text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'UPDATE t SET k = ' || x; END $$")
    locker, session, server = db.connect(proxy=1), Wire(db.connect()), db.server()
    locker.execute("BEGIN")
    locker.execute("LOCK t")
    answer = background(session.ask, query(sql))
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_locks WHERE relation = 't'::regclass AND NOT granted"), "the statement did not wait")
    db.fail_over()
    locker.close()
    got = answer.result()
    assert not failed(got) or got.code == "40001", f"the statement got {got.code} {got}"


case(steps)
