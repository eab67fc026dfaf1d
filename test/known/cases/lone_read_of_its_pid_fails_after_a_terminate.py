"""A lone read runs again at a worker's death, also within 18 s of a direct terminate: "any but a lone read may get 40001" (docs/keeper.md).

Steps: a direct connection terminates another direct one. A client's SELECT that calls pg_backend_pid() waits for a table's lock, and the worker is killed.
With CONTROL=1 nobody is terminated.
Expected: its row.
Today: 40001. So it is with inet_server_port().
Cause: noteOutcome (internal/relay/save.go) takes whatever is not w.read for locking, and a read of the server's own state is not.
"""

import os
import signal
import time

from lib import Wire, case, need, query, send_signal, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 AS k")
    client, victim, operator, locker = Wire(db.connect()), db.server(), db.server(), db.server()
    workers = db.worker_pids()
    need(workers, "the proxy has no worker")
    if not os.environ.get("CONTROL"):
        value(operator, f"SELECT pg_terminate_backend({victim.info.backend_pid}, 5000)")
    locker.execute("BEGIN; LOCK t")
    client.send(query("SELECT k FROM t WHERE pg_backend_pid() > 0"))
    wait_for(lambda: value(operator, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the read did not reach the lock")
    send_signal(signal.SIGKILL, workers)
    time.sleep(1)
    locker.execute("COMMIT")
    answer = client.reply()
    assert answer == "1", f"it got {answer}"


case(steps)
