"""A write that an operator terminates just after a failover stays terminated (docs/pids.md, docs/keeper.md).

Steps: a read of the second proxy runs on a standby, and its backend is stopped, as if it were waiting for a core. The primary crashes, and that
proxy's worker dies. The backend goes on, and exits. Then a DELETE of the first proxy is terminated on the new primary, and its worker dies too.
With CONTROL=1 the second proxy's worker lives. With FORM=reset it lives, and pg_stat_reset() precedes the terminate.
Expected: the session gets an error, and the row is still there.
Today: the DELETE runs again, and commits.
Cause: the reader is taken off the count twice, as a leaving reader and as one that the agent has fenced (note, in
internal/control/pgservices/terminates.go). The spare one explains the operator's terminate away.
"""

import os
import signal
import time
from pathlib import Path

from lib import ask, background, case, failed, need, send_signal, value, wait_for, within

WAITER = "SELECT pid FROM pg_locks WHERE NOT granted AND locktype = 'transactionid' AND waitstart < now() - interval '0.3 s'"
READING = "state = 'active' AND query LIKE '%AS slow%'"


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 AS id", "CREATE TABLE u AS SELECT generate_series(1, 3000) AS n")
    wait_for(db.could_switch_over, "the standbys are not ready")
    time.sleep(2)
    workers = [[pid for pid in db.proxy_pids(i) if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()] for i in (0, 1)]
    standbys, readers = db.standbys(), {}
    for _ in range(12):  # until each standby has exactly one
        background(ask, db.connect(proxy=1), "SELECT count(*) AS slow FROM u, u v, u w")
        time.sleep(0.3)
        for node in db.nodes:
            for pid in db.processes(node, READING + " AND backend_type = 'client backend'"):
                if node in standbys and readers.setdefault(node, pid) == pid:
                    db.freeze([pid])
                else:
                    value(db.server(node), f"SELECT pg_cancel_backend({pid})")
        if len(readers) == 2:
            break
    need(len(readers) == 2, "the reads did not reach both standbys")
    db.fail_over()
    holder, operator, reader = db.server(), db.server(), readers[db.primary()]
    holder.execute("BEGIN; SELECT FROM t FOR UPDATE")
    answer = background(ask, db.connect(), "DELETE FROM t")
    need(within(20, lambda: value(operator, WAITER)), "the DELETE did not wait")
    if not os.environ.get("CONTROL") and not os.environ.get("FORM"):
        send_signal(signal.SIGKILL, workers[1])
        time.sleep(1)
    db.thaw(list(readers.values()))
    wait_for(lambda: not value(operator, f"SELECT count(*) FROM pg_stat_activity WHERE pid = {reader}"), "the reader stayed")
    if os.environ.get("FORM"):
        operator.execute("SELECT pg_stat_reset()")
    db.freeze(workers[0])
    value(operator, f"SELECT pg_terminate_backend(({WAITER}), 2000)")
    print("killed:", value(operator, "SELECT sessions_killed FROM pg_stat_database WHERE datname = current_database()"))
    send_signal(signal.SIGKILL, workers[0])
    db.thaw(workers[0])
    holder.execute("ROLLBACK")
    got, left = answer.result(), value(operator, "SELECT count(*) FROM t")
    print(got, left)
    assert failed(got) and left == 1, f"the terminated statement got {got!r}, and {left} rows are left"


case(steps, settings={"max_parallel_workers_per_gather": "0"})
