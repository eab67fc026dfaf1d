"""Open sessions carry on when the rules for logins change (S1), whatever another client has logged in by.

Steps: the role `shop` has four sessions that logged in by password. A nightly job logs in as the same role by trust, and leaves. The operator ends that practice
with REVOKE holdfast_trust FROM shop. Each session then opens a transaction and writes. With CONTROL=1 the job logs in by password.
Expected: the writes succeed. The password is right, and new logins with it work.
Before the fix: the proxy can open no further backend for those sessions. A write gets 53300 with nearly all of 100 backends free, and when the last backend goes, as after
failovers, every such session gets FATAL 08006 "the server no longer admits it". It lasts until somebody logs in to that proxy by password.
Cause: join (internal/proxy/relay/class.go) lets the latest login's credentials replace those of the whole class, so the proxy forgets the SCRAM key for a pass
that is good only for members of holdfast_trust. The same goes for LDAP, tokens and certificates.
"""

import contextlib
import os
import signal
import socket
import time
from pathlib import Path

from lib import TERMINATE, Wire, ask, case, failed, message, need, send_signal, within


def processes(command, config):
    """Those that an operator signals."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cmdline").read_bytes().endswith(f"\0{command}\0--config\0{config}\0".encode()) \
                    and b"HOLDFAST_WORKER=" not in (process / "environ").read_bytes():
                found.append(int(process.name))
    return found


def trust_one_address(db):
    """As docs/directories.md says: 127.0.0.2 needs no password, and everybody else does."""
    for node in db.standbys() + [db.primary()]:
        config = db.dir / "conf" / f"{node}.toml"
        config.write_text(config.read_text() + '\n[agent.logins]\ntrust = ["127.0.0.2/32"]\n')
        send_signal(signal.SIGUSR2, processes("agent", config))
        time.sleep(1)
        need(within(20, db.healthy), "an agent did not come back")
    rules, config = db.root / "hba.conf", db.dir / "conf" / f"{db.proxies[0]['name']}.toml"
    rules.write_text("host all shop 127.0.0.2/32 trust\nhost all all all md5\n")
    config.write_text(config.read_text().replace("[proxy]\n", f'[proxy]\nhba_file = "{rules}"\n'))
    send_signal(signal.SIGHUP, processes("proxy", config))
    time.sleep(1)


class Trusted(Wire):
    """A session of the role shop from 127.0.0.2, which libpq cannot choose. It sends no password."""

    def __init__(self, db):
        self.socket = socket.create_connection(("127.0.0.1", int(db.login()["port"])), 20, ("127.0.0.2", 0))
        self.input = self.socket.makefile("rb")
        need(not failed(answer := self.ask(message(b"", b"\0\3\0\0user\0shop\0database\0app\0\0"))), f"the trusted login failed: {answer}")


def steps(db):
    db.setup("CREATE ROLE holdfast_trust", "CREATE TABLE t (n int)", "GRANT ALL ON t TO PUBLIC")
    shop = db.role("shop", "IN ROLE holdfast_trust")
    trust_one_address(db)
    sessions = [db.connect(**shop) for _ in range(4)]
    if os.environ.get("CONTROL"):
        db.connect(**shop).close()
    else:
        Trusted(db).send(TERMINATE)
    db.setup("REVOKE holdfast_trust FROM shop")

    for session in sessions:
        ask(session, "BEGIN")
        answer = ask(session, "INSERT INTO t VALUES (1)")
        assert not failed(answer), f"a session that logged in with a password that is still right got {answer}"


case(steps)
