"""A statement waits at most 10 s for a primary, though the worker dies meanwhile (P7).

Steps: an INSERT is running when the only node's agent is stopped and its backends are killed. 9 s later the proxy's worker is killed. With CONTROL=1 it is not.
Expected: an error within 10 s.
Today: it comes a second after the new worker has started.
Cause: a new worker has a second to get a verdict, however long the request has waited (TakeOver in internal/relay/resume.go).
"""

import os
import signal
import time
from pathlib import Path

from lib import ask, background, case, family, need, send_signal, value, within


def steps(db):
    db.setup("CREATE TABLE t (id int PRIMARY KEY)")
    holder, server, node = db.server(), db.server(), db.primary()
    worker = [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()]
    holder.execute("BEGIN; INSERT INTO t VALUES (1)")
    answer = background(ask, db.connect(), "INSERT INTO t VALUES (1)")
    need(within(20, lambda: value(server, "SELECT count(*) FROM pg_locks WHERE NOT granted")), "the INSERT did not wait")
    db.freeze([db.nodes[node]["agent_pid"]])
    send_signal(signal.SIGKILL, family(db.postmaster(node))[1:])
    began = time.monotonic()
    time.sleep(9)
    if not os.environ.get("CONTROL"):
        send_signal(signal.SIGKILL, worker)
    got, waited = answer.result(), time.monotonic() - began
    assert waited <= 10, f"it got {got!r} after {waited:.2f} s"


case(steps, replicas=0)
