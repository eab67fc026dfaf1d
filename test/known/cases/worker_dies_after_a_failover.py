"""A write of which a dead worker has seen no reply runs again, if no direct connection has terminated a backend (docs/keeper.md).

Steps: reads run on the standbys. The primary crashes. A few seconds later the workers are killed under a lone write. With CONTROL=1 there is no crash.
Expected: the write succeeds.
Today: it gets 40001.
Cause: the winner's agent terminates its readers (clearReplay, in internal/agent/postgres/standby.go), and takes those for a direct connection's terminates
(internal/control/pgservices/terminates.go).
"""

import os
import signal
import threading
import time

from lib import ask, background, case, failed, send_signal, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE u AS SELECT 1 AS n")
    done = threading.Event()

    def read(session):
        while not done.is_set():
            ask(session, "SELECT count(*) FROM u, generate_series(1, 300000)")

    for _ in range(4):
        background(read, db.connect(proxy=1))
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        db.fail_over()
    done.set()
    time.sleep(3)
    server, workers = db.server(), db.worker_pids()
    answer = background(ask, db.connect(), "INSERT INTO t SELECT 1 FROM pg_sleep(2)")
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'INSERT%'"), "the write did not begin")
    send_signal(signal.SIGKILL, workers)
    assert not failed(answer.result()), f"the write got {answer.result()}"


case(steps)
