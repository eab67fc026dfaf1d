"""No client of a proxy is shown a commit that a failover then loses, whoever cancels its wait (P7).

Steps: stall replication. One direct connection inserts a row, and another cancels its wait for the
standbys. A client of a proxy, inside a transaction, counts the rows. Fail over, and count again.
Expected: a row that was shown is still there.
Before: the client sees the row, and it is lost.
"""

import os

from lib import ask, background, case, failed, need, wait_for, within

COUNT = "SELECT count(*) FROM t"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    writer, reader, server = db.server(), db.connect(), db.server()
    waiting = f"FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = {writer.info.backend_pid}"
    reader.execute("BEGIN")
    reader.execute(COUNT)

    senders = db.stall_replication()
    write = background(ask, writer, "INSERT INTO t VALUES (1)")
    wait_for(lambda: ask(server, f"SELECT count(*) {waiting}") == 1, "the commit did not wait")
    if not os.environ.get("CONTROL"):
        ask(server, f"SELECT pg_cancel_backend(pid) {waiting}")
    within(0.5, write.done)
    read = background(ask, reader, COUNT)
    within(0.5, read.done)
    db.fail_over(senders)

    shown, kept = read.result(), db.once(COUNT)
    need(not failed(kept), kept)
    assert failed(shown) or shown <= kept, f"a client saw {shown} row, and {kept} survived the failover"


case(steps)
