"""A cancel request whose connection has closed does not stop a statement that is sent afterwards (W1, W6).

Steps: an idle session's proxy is paused. A cancel for it goes through the other proxy, and the client waits until that
connection closes, as libpq does. It then sends an INSERT, and the proxy runs again. Up to five tries. CONTROL=1 pauses nothing.
Expected: the INSERT succeeds.
Today: it gets 57014.
Cause: the other proxy closes the cancel's connection when the fleet has been told, or has not answered in time, though
the owner has yet to act on it. The owner applies it to whichever request it has by then.
"""

import os
import socket
import struct
import time

from lib import SPARE_PORT, ask, background, case, failed, within


def log_in(db):
    """Returns a session of the first proxy, and its cancel key, which a relay reads on the way."""
    login, keys = db.login(), []
    listener = socket.create_server(("127.0.0.1", SPARE_PORT))

    def pump(source, sink):
        while data := source.recv(65536):
            if not keys and (at := data.find(b"K\0\0\0\x0c")) >= 0:
                keys.append(data[at + 5:at + 13])
            sink.sendall(data)

    def relay():
        client, proxy = listener.accept()[0], socket.create_connection((login["host"], int(login["port"])))
        listener.close()
        background(pump, client, proxy)
        pump(proxy, client)

    background(relay)
    return db.connect(port=SPARE_PORT), keys[0]


def cancel(login, key):
    with socket.create_connection((login["host"], int(login["port"]))) as link:
        link.sendall(struct.pack("!ii", 16, 80877102) + key)
        link.recv(1)


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    paused = [] if os.environ.get("CONTROL") else [db.proxies[0]["pid"]]
    for _ in range(5):
        session, key = log_in(db)
        db.freeze(paused)
        cancelled = background(cancel, db.login(1), key)
        if not within(2.5, cancelled.done):
            db.thaw(paused)
        cancelled.result(30)
        insert = background(ask, session, "INSERT INTO t SELECT pg_sleep(0.3)::text")
        time.sleep(0.1)
        db.thaw(paused)
        answer = insert.result(30)
        assert not failed(answer) or answer.code != "57014", f"a later statement got {answer}"


case(steps)
