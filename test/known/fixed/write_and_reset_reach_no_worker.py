"""What a client sent before it disconnected is carried out, though the worker dies.

Steps: a proxy's worker is stopped. A client sends an INSERT and resets the connection, and the worker is killed. With CONTROL=1 the client closes it in the usual way.
Expected: the row is stored.
Before the fix: it was not. It was never acknowledged.
Cause: a new worker did not work out how far a reset socket had been read (Inherit in internal/proxy/netloop/keep.go).
"""

import os
import signal
import socket
import struct
from pathlib import Path

from lib import case, dial, need, query, send_signal, socket_of, value, within


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    server, client = db.server(), dial(**db.login())
    db.once("SELECT 1")
    worker = [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()]
    db.freeze(worker)
    need(within(30, lambda: all("\nState:\tT" in task.read_text() for task in Path(f"/proc/{worker[0]}/task").glob("*/status"))), "the worker did not stop")
    with socket_of(client) as connection, open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), client.pgconn.socket)  # so that the driver says no goodbye
        if not os.environ.get("CONTROL"):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.sendall(query("INSERT INTO t VALUES (1)"))
    send_signal(signal.SIGKILL, worker)
    db.thaw(worker)
    need(db.writes_within(30, "SELECT 1") is None, "no worker serves")
    assert within(30, lambda: value(server, "SELECT count(*) FROM t")), "the row is not stored"


case(steps, replicas=0)
