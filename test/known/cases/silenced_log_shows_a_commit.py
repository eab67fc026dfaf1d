"""No client of a proxy is shown a commit that a failover then loses, also if a superuser has silenced the server's log (P7).

Steps: stall replication. A direct connection sets log_min_messages to panic, and inserts a row. Another cancels its wait for the standbys.
A client of a proxy, inside a transaction, counts the rows. Fail over, and count again. With CONTROL=1 the setting is left alone.
Expected: a row that was shown is still there.
Today: the client sees the row, and it is lost.
Cause: the gate holds such a commit at the warning that the server logs for it.
"""

import os

from lib import ask, background, case, failed, need, wait_for, within

COUNT = "SELECT count(*) FROM t"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    writer, reader, server = db.server(), db.connect(), db.server()
    if not os.environ.get("CONTROL"):
        writer.execute("SET log_min_messages = panic")
    reader.execute("BEGIN")
    reader.execute(COUNT)

    senders = db.stall_replication()
    write = background(ask, writer, "INSERT INTO t VALUES (1)")
    cancel = f"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = {writer.info.backend_pid}"
    wait_for(lambda: write.done() or ask(server, cancel) is True, "the commit did not wait")
    within(0.5, write.done)
    read = background(ask, reader, COUNT)
    within(0.5, read.done)
    db.fail_over(senders)

    shown, kept = read.result(), db.once(COUNT)
    need(not failed(kept), kept)
    assert failed(shown) or shown <= kept, f"a client saw {shown} row, and {kept} survived the failover"


case(steps)
