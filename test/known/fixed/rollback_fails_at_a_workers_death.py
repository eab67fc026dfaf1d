"""A ROLLBACK that is under way succeeds at a worker's death, as it does at a failover.

Steps: a block has written a row, and read one. Its backend is paused, the client sends ROLLBACK, and the worker is killed. CONTROL=1 leaves the kill out.
Expected: ROLLBACK.
Before: 40001. The block is over all the same, and nothing is stored.
Cause: the checkpoint leaves out a rollback's reply once the block has had rows or an error.
"""

import os
import signal
import time
from pathlib import Path

from lib import Wire, ask, case, need, query, send_signal


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    session = db.connect()
    ask(session, "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO t VALUES (1)")
    ask(session, "SELECT txid_current()")
    backends = db.processes(db.primary(), "backend_xid IS NOT NULL AND state = 'idle in transaction'")
    need(backends, "the block has no backend")
    db.freeze(backends)
    app = Wire(session)
    app.send(query("ROLLBACK"))
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        send_signal(signal.SIGKILL, [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()])
    time.sleep(0.3)
    db.thaw(backends)
    assert (answer := app.reply()) == "ROLLBACK", f"ROLLBACK got: {answer}"


case(steps)
