"""A write that a driver runs again after a closed connection takes effect once (P2, P3).

Steps: an autocommit INSERT waits for the standbys. Kill its proxy, and let it commit. The client does what some
drivers do when a connection closes: it runs the statement again on a new one.
Expected: 08007, so that the statement is not repeated, and one row.
Before: the connection closed with no error, and there were two rows.
"""

import signal

from lib import ask, background, case, failed, need, send_signal, wait_for

INSERT = "INSERT INTO t VALUES (1)"
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid IN (SELECT pid FROM pg_locks WHERE relation = 't'::regclass)"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client, server = db.connect(), db.server()
    senders = db.stall_replication()
    write = background(ask, client, INSERT)
    wait_for(lambda: ask(server, WAITING) == 1, "the commit did not wait")
    send_signal(signal.SIGKILL, [db.proxies[0]["pid"]])
    db.thaw(senders)
    if failed(told := write.result()) and told.code is None:
        db.once(INSERT, proxy=1)
    need(not failed(rows := db.once("SELECT count(*) FROM t", proxy=1)), rows)
    assert rows == 1, f"the client got '{told}', and the table has {rows} rows"


case(steps)
