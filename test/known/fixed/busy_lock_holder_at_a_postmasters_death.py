"""The holder of a session advisory lock goes on after the death of the postmaster (docs/session-state.md). For that its connection must end in order.

Steps: a connection comes from an address that is not the loopback's. Its backend is stopped, as if it were waiting for a core, and is sent some bytes. The postmaster is killed.
The case looks at the connection, since the rest of a claim has time limits.
Expected: it ends with an orderly close.
Before: it was reset. A reset may follow a lost FATAL, so HungUp (internal/proxy/relay/lifesigns) allowed no claim, and a holder got FATAL 08006.
"""

import re
import socket
import struct

from lib import PATIENCE, case, isolate, shell, wait_for

ADDRESS = "192.0.2.1"


def steps(db):
    shell(f"ip address add {ADDRESS}/32 dev lo")
    primary, port = db.primary(), db.server().info.port
    connection = socket.create_connection(("127.0.0.1", port), PATIENCE, (ADDRESS, 0))
    connection.sendall(struct.pack("!ihh", 8, 1234, 5679))  # an SSLRequest, whose answer shows that the backend has started
    connection.recv(1)

    def holders(queue):
        return {int(pid) for pid in re.findall(r"pid=(\d+)", "".join(re.findall(rf"(?m)^ESTAB +{queue} .*", shell(f"ss -Htnp dst {ADDRESS}"))))}

    wait_for(lambda: (pids := holders(0)) and db.postmaster(primary) not in pids, "no backend has the connection")
    backend, = holders(0)
    db.freeze([backend])
    wait_for(lambda: "(stopped)" in shell(f"grep State /proc/{backend}/status"), "the backend did not stop")
    connection.sendall(bytes(3))
    wait_for(lambda: holders(3), "the bytes did not arrive")
    db.crash(primary)
    try:
        ending = connection.recv(1)
    except ConnectionError as error:
        ending = error
    assert ending == b"", f"the connection ended with {ending!r}"


isolate("--net")
case(steps, replicas=0)
