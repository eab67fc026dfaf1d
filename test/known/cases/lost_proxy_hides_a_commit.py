"""A client whose write has committed is told so, or that its outcome is unknown (P2).

Steps: a write waits for a lock. Its proxy freezes, and the write commits. All of the proxy's processes are killed, as when its host is lost. With CONTROL=1 only the worker is.
Expected: the client gets its acknowledgement, or 08007.
Today: its connection closes with no error, so a driver that retries by itself doubles the write.
Cause: no other process has the client's connection.
"""

import os
import signal

from lib import Wire, case, failed, query, send_signal, value, wait_for


def steps(db):
    db.setup("CREATE TABLE gate AS SELECT 1 AS n", "CREATE TABLE t (n int)")
    holder, server, client = db.server(), db.server(), Wire(db.connect())
    holder.execute("BEGIN; SELECT FROM gate FOR UPDATE")
    client.send(query("INSERT INTO t SELECT n FROM gate FOR SHARE"))
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'"), "the write did not wait")
    proxy, workers = db.proxy_pids(), db.worker_pids()
    db.freeze(proxy)
    holder.execute("ROLLBACK")
    wait_for(lambda: value(server, "SELECT count(*) FROM t"), "the write did not commit")
    send_signal(signal.SIGKILL, workers if os.environ.get("CONTROL") else proxy)
    db.thaw(proxy)
    answer = client.reply()
    assert not failed(answer) or answer.code == "08007", f"the write has committed, and got {answer}"


case(steps, replicas=0)
