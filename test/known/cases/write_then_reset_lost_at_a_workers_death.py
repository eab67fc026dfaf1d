"""What a client sent before it disconnected is carried out, though the worker dies.

Steps: a Query of BEGIN, INSERT and COMMIT waits for a key. Its client resets the connection, the worker is killed, and the key is freed. With CONTROL=1 the worker is not killed.
Expected: the row is stored.
Today: it is not.
Cause: a connection that was reset is closed, and its checkpoint goes with it (Conn.ended in internal/netloop/conn.go).
"""

import os
import signal
import socket
import struct
from pathlib import Path

from lib import case, dial, need, query, send_signal, socket_of, value, within


def steps(db):
    db.setup("CREATE TABLE t (id int PRIMARY KEY)")
    holder, server, client = db.server(), db.server(), dial(**db.login())
    holder.execute("BEGIN; INSERT INTO t VALUES (1)")
    with socket_of(client) as connection, open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), client.pgconn.socket)  # so that the driver says no goodbye
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.sendall(query("BEGIN; INSERT INTO t VALUES (1); COMMIT"))
        need(within(20, lambda: value(server, "SELECT count(*) FROM pg_locks WHERE NOT granted")), "the INSERT did not wait")
    if not os.environ.get("CONTROL"):
        send_signal(signal.SIGKILL, [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()])
    need(db.writes_within(30, "SELECT 1") is None, "no worker serves")
    holder.execute("ROLLBACK")
    assert within(10, lambda: value(server, "SELECT count(*) FROM t WHERE id = 1")), "the row is not stored"


case(steps, replicas=0)
