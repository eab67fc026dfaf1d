"""What a client sent before it disconnected is carried out, though the worker dies.

Steps: a write waits for a key. Its client resets the connection, the worker is killed, and the key is freed. That is done with a Query of
BEGIN, INSERT and COMMIT and with the extended protocol, and with a worker that runs at the reset and one that is stopped. With CONTROL=1 it is not killed.
Expected: the row is stored. No write runs again that was unwatched for 3 s (docs/keeper.md), so a try that was measured to take that long is made anew.
Before: it was not stored.
Cause: a connection that was reset was closed, and its checkpoint went with it (Conn.ended in internal/proxy/netloop/conn.go).
"""

import itertools
import os
import signal
import socket
import struct
import time
from pathlib import Path

from lib import SYNC, bind, case, dial, execute, need, parse, query, send_signal, socket_of, value, within

UNWATCHED = 3
FORMS = {
    "a Query": lambda sql: query(f"BEGIN; {sql}; COMMIT"),
    "an Execute": lambda sql: parse(sql) + bind() + execute() + SYNC,
}


def steps(db):
    db.setup("CREATE TABLE t (id int PRIMARY KEY)")
    holder, server, witness, keys = db.server(), db.server(), db.connect(), itertools.count()

    def stores(form, stopped):
        key, client = next(keys), dial(**db.login())
        worker = [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()]
        need(worker, "there is no worker")
        holder.execute(f"BEGIN; INSERT INTO t VALUES ({key})")
        with socket_of(client) as connection, open(os.devnull) as nothing:
            os.dup2(nothing.fileno(), client.pgconn.socket)  # so that the driver says no goodbye
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(FORMS[form](f"INSERT INTO t VALUES ({key})"))
            need(within(30, lambda: value(server, "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'")), "the INSERT did not wait")
            watched = time.monotonic()
            witness.execute("SELECT 1")  # the turn that sent the write is over, so it is in a checkpoint
            if stopped:
                db.freeze(worker)
        if not stopped:
            witness.execute("SELECT 1")  # the worker has seen the reset
        if not os.environ.get("CONTROL"):
            send_signal(signal.SIGKILL, worker)
        if stopped:
            db.thaw(worker)
        need(db.writes_within(30, "SELECT 1") is None, "no worker serves")
        late = time.monotonic() - watched >= UNWATCHED
        holder.execute("ROLLBACK")
        stored = within(3 if late else 30, lambda: value(server, f"SELECT count(*) FROM t WHERE id = {key}"))
        assert stored or late, f"the row of {form} is not stored (the worker was stopped: {stopped})"
        return stored

    for form, stopped in itertools.product(FORMS, [False, True]):
        need(any(stores(form, stopped) for _ in range(8)), f"no worker was replaced within {UNWATCHED} s")


case(steps, replicas=0)
