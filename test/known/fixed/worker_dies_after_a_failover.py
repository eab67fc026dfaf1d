"""A write of which a dead worker has seen no reply runs again, also after a promotion has terminated readers (docs/keeper.md).

Steps: reads run on the standbys. The primary crashes. The workers are then killed under a lone write, whose backend ends by itself.
Expected: the write succeeds.
Versions: 15 and 18
"""

import signal
import threading
import time

from lib import ask, background, case, failed, need, send_signal, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE u AS SELECT 1 AS n")
    done = threading.Event()

    def read(session):
        while not done.is_set():
            ask(session, "SELECT count(*) FROM u, generate_series(1, 300000)")

    for _ in range(4):
        background(read, db.connect(proxy=1))
    time.sleep(3)
    db.fail_over()
    done.set()
    need(not db.writes_within(30, "INSERT INTO t VALUES (0)"), "the new primary takes no write")
    watcher, workers, session = db.connect(proxy=1), db.worker_pids(), db.connect(options="-c client_connection_check_interval=1")
    answer = background(ask, session, "INSERT INTO t SELECT 1 FROM pg_sleep(2)")
    wait_for(lambda: value(watcher, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'INSERT%'"), "the write did not begin")
    send_signal(signal.SIGKILL, workers)
    assert not failed(answer.result()), f"the write got {answer.result()}"


case(steps, hba=[])
