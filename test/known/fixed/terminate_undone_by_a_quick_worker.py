"""A write that an operator terminates stays terminated (docs/pids.md).

Steps: a DELETE waits for a row. Its proxy's worker is stopped, the DELETE's backend is terminated on the primary, and the worker is killed at once.
That is tried up to three times. With CONTROL=1 the worker goes on instead.
Expected: the session gets an error, and the row is still there.
Before the fix: the new worker ran the DELETE again, and it committed.
Cause: the FATAL went with the old worker. The agent now tells the new one of recent terminates (internal/shared/control/pgservices/terminates.go).
"""

import os
import signal
from pathlib import Path

from lib import ask, background, case, failed, need, send_signal, value, within

WAITER = "SELECT pid FROM pg_locks WHERE NOT granted AND locktype = 'transactionid' AND waitstart < now() - interval '1 s'"


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 AS id")
    holder, operator = db.server(), db.server()
    for _ in range(3):
        holder.execute("BEGIN; SELECT FROM t FOR UPDATE")
        answer = background(ask, db.connect(), "DELETE FROM t")
        need(within(20, lambda: value(operator, WAITER)), "the DELETE did not wait")
        worker = [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()]
        db.freeze(worker)
        value(operator, f"SELECT pg_terminate_backend(({WAITER}), 2000)")
        if not os.environ.get("CONTROL"):
            send_signal(signal.SIGKILL, worker)
        db.thaw(worker)
        holder.execute("ROLLBACK")
        got, left = answer.result(), value(operator, "SELECT count(*) FROM t")
        assert failed(got) and left == 1, f"the terminated statement got {got!r}, and {left} rows are left"


case(steps, replicas=0)
