"""No client of a proxy is shown a commit that a failover then loses, also if a role may silence the server's log (P7).

Steps: such a role tries each server. Stall replication. Through a proxy, it sets log_min_messages to panic and inserts a row, and cancels that from
another session. A third client, inside a transaction, counts the rows. Fail over, and count again.
Expected: the servers refuse the role, and a row that was shown is still there.
Versions: 15 and 18
"""

from lib import ask, background, case, failed, need, wait_for, within

COUNT = "SELECT count(*) FROM t"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    login = db.shut_out("writer", "SET ON PARAMETER log_min_messages")
    writer, canceller, reader, server = db.connect(proxy=1, **login), db.connect(proxy=1, **login), db.connect(), db.server()
    ask(writer, "SET log_min_messages = panic")
    reader.execute("BEGIN")
    reader.execute(COUNT)

    senders = db.stall_replication()
    write = background(ask, writer, "INSERT INTO t VALUES (1)")
    wait_for(lambda: write.done() or ask(server, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'writer'"), "the commit did not wait")
    within(0.5, background(ask, canceller, f"SELECT pg_cancel_backend({writer.info.backend_pid})").done)
    within(0.5, write.done)
    read = background(ask, reader, COUNT)
    within(0.5, read.done)
    db.fail_over(senders)

    shown, kept = read.result(), db.once(COUNT)
    need(not failed(kept), kept)
    assert failed(shown) or shown <= kept, f"a client saw {shown} row, and {kept} survived the failover"


case(steps, hba=[])
