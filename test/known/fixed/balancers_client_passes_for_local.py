"""Only the clients of a proxy's own Unix socket match `local` rules (docs/security.md).

Steps: the proxy has a Unix socket, the rule `local all legacy trust`, and passwords for everybody else. A listed balancer passes on a client whose address is 127.104.102.4.
Any user of the balancer's host can have that address, so with a balancer beside each application any user of those hosts can. With CONTROL=1 the address is 127.104.102.9.
Expected: the client is asked for a password, or refused.
Before the fix: it is logged in with none.
Cause: chooseRule and askClaim (internal/shared/login) give isLocal the address from the PROXY header, and not that of the socket's peer.
"""

import os
import socket
import struct
import tempfile
from pathlib import Path

from lib import case, need

FOLDER = tempfile.TemporaryDirectory(prefix="holdfast-rules-")
BALANCER = "127.0.0.2"


def steps(db):
    db.cleanup.callback(FOLDER.cleanup)
    db.setup("CREATE ROLE holdfast_trust", "CREATE USER legacy PASSWORD 'secret' IN ROLE holdfast_trust")
    host, port = db.login()["host"], int(db.login()["port"])
    need(db.once("SELECT 1", host=str(db.shared), user="legacy", password="") == 1, "the Unix socket's own client was refused")
    client = "127.104.102.9" if os.environ.get("CONTROL") else "127.104.102.4"
    with socket.create_connection((host, port), timeout=20, source_address=(BALANCER, 0)) as line, line.makefile("rb") as replies:
        start = struct.pack("!i", 3 << 16) + b"user\0legacy\0database\0app\0\0"
        line.sendall(f"PROXY TCP4 {client} 127.0.0.1 40000 5432\r\n".encode() + struct.pack("!i", len(start) + 4) + start)
        first = replies.read(9)
    assert first != b"R" + struct.pack("!ii", 8, 0), "a balancer's client was taken for one on the Unix socket, and logged in with no password"


RULES = Path(FOLDER.name, "hba.conf")
RULES.write_text("local all legacy trust\nhost all all all scram-sha-256\n")
case(steps, replicas=0, settings={f'[agent.logins]\ntrust = ["local"]\n[proxy]\nproxy_protocol_networks = ["{BALANCER}"]\nhba_file': str(RULES), "unix_socket_dir": "{shared}"})
