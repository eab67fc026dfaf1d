"""A cancel request works through any proxy of the fleet (W6).

Steps: a proxy pauses for 3 s. Meanwhile its client sends an INSERT of 30 s, and 2 s later cancels it through the other proxy, as behind a balancer.
With CONTROL=1 the cancel goes to the paused proxy.
Expected: 57014.
Without the fix: the INSERT runs and commits.
Cause: CancelBegunBy (internal/relay/cancel.go) spares a request that began after the cancel came, and work.began is when the proxy read the
request, not when that reached its socket. It also drops a cancel for a session whose input is yet to be read. Starvation does the same as a pause.
"""

import os
import select
import socket
import time

from lib import SPARE_PORT, Wire, background, case, failed, query


def address(db, proxy):
    return "127.0.0.1", int(db.login(proxy)["port"])


def log_in(db):
    """Passes a login on, to learn its cancel key."""
    with socket.create_server(("127.0.0.1", SPARE_PORT)) as listener:
        background(lambda: db.connect(port=SPARE_PORT))
        near, far, seen = listener.accept()[0], socket.create_connection(address(db, 0)), b""
    while b"Z\0\0\0\5I" not in seen:
        for source in select.select([near, far], [], [])[0]:
            (far if source is near else near).sendall(data := source.recv(65536))
            seen += data if source is far else b""
    wire = Wire.__new__(Wire)
    wire.socket, wire.input = far, far.makefile("rb")
    return wire, seen.partition(b"K\0\0\0\x0c")[2][:8]


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    (wire, key), proxy = log_in(db), db.proxy_pids()
    db.freeze(proxy)
    time.sleep(0.05)
    wire.send(query("INSERT INTO t SELECT pg_sleep(30)::text"))
    time.sleep(2)
    cancel = socket.create_connection(address(db, 0 if os.environ.get("CONTROL") else 1))
    cancel.sendall(bytes([0, 0, 0, 16, 4, 210, 22, 46]) + key)
    time.sleep(1)
    db.thaw(proxy)
    assert failed(answer := wire.reply()), f"the cancelled statement got {answer}"


case(steps)
