"""No reader of the primary is shown a commit that a failover then loses.

Steps: an ordinary role tries each server. Clients of a proxy update one row until the commit mode is async. Stall replication. Another inserts a row,
and that role counts the rows in a block, through the other proxy. Freeze the writer's proxy, fail over, and count again.
Expected: the servers refuse the role, and a row that was shown is still there.
Versions: 15 and 18
"""

import threading

from lib import ask, background, begin_write, case, failed, need, within


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE hot AS SELECT 0 AS n")
    writer, reader = db.connect(), db.connect(proxy=1, **db.shut_out("reader"))
    begin_write(reader)
    proxy, enough = db.proxy_pids(), threading.Event()

    def update(session):
        while not enough.is_set():
            ask(session, "UPDATE hot SET n = n + 1 RETURNING pg_sleep(0.005)")

    db.cleanup.callback(enough.set)
    for _ in range(8):
        background(update, db.connect())
    for n in range(5):  # the mode can close again at any time
        need(within(20, lambda: db.status()["commits"]["mode"] == "async"), "the commit mode is not async")
        senders, count = db.stall_replication(), f"SELECT count(*) FROM t WHERE n = {n}"
        write = background(ask, writer, f"INSERT INTO t VALUES ({n})")
        within(0.3, write.done)
        read = background(ask, reader, count)
        if within(0.3, read.done) and read.result() == 1:
            break
        db.thaw(senders)
        write.result(), read.result()
    else:
        return
    enough.set()
    db.freeze(proxy)  # or it would run the write again
    db.fail_over(senders)
    need(not failed(kept := db.once(count, proxy=1)), kept)
    assert kept == 1, "the reader saw a row that the failover lost"


case(steps, hba=[])
