"""A client that has had 08007 can look whether its transaction took effect.

Steps: a block inserts a row and declares a cursor WITH HOLD, whose query waits for a row's lock during the COMMIT. The only node's agent is stopped, and its server runs on.
The COMMIT gets 08007, the row is looked for on the server, and then the lock is freed. With CONTROL=1 a lone INSERT waits for the lock.
Expected: a row that was not found is never stored.
Today: it is. A deferred trigger whose code is not understood does the same.
Cause: such a backend has its commit's guard while it waits, and a proxy terminates none that has (internal/probe/terminate.go).
"""

import os

from lib import ask, background, case, failed, need, value, wait_for

WAITER = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'transactionid'"


def steps(db):
    db.setup("CREATE TABLE gate AS SELECT 1 AS id", "CREATE TABLE t (id int)",
             "CREATE FUNCTION pass() RETURNS int LANGUAGE sql AS 'SELECT id FROM gate FOR SHARE'")
    client, holder, server, last = db.connect(), db.server(), db.server(), "INSERT INTO t SELECT pass()"
    holder.execute("BEGIN; SELECT FROM gate FOR UPDATE")
    if not os.environ.get("CONTROL"):
        client.execute("BEGIN; INSERT INTO t VALUES (1); DECLARE c CURSOR WITH HOLD FOR SELECT pass()")
        last = "COMMIT"
    answer = background(ask, client, last)
    wait_for(lambda: value(server, WAITER), "nothing waited")
    backend = value(server, WAITER)
    db.freeze([db.nodes[db.primary()]["agent_pid"]])
    need(failed(got := answer.result()) and got.code == "08007", f"it got {got!r}")
    found = value(server, "SELECT count(*) FROM t")
    holder.execute("ROLLBACK")
    wait_for(lambda: not value(server, f"SELECT count(*) FROM pg_stat_activity WHERE pid = {backend}"), "the backend did not end")
    assert value(server, "SELECT count(*) FROM t") == found, "it has committed after its 08007"


case(steps, replicas=0)
