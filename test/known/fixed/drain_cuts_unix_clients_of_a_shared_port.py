"""A proxy that is told to stop lets the transactions of its Unix socket's clients finish.

Steps: two proxies share a port by reuse_port, and a folder for their socket. 16 clients connect to the socket, and send writes of
about 2 s, one after another. The proxy that was started first gets SIGTERM. With CONTROL=1 the clients use TCP.
Expected: a session goes on, or ends between two writes. The rows that are stored are those that were acknowledged.
Before the fix: about half of the connections close under a write, with no result and no 08007, and those writes are stored.
Cause: the keeper relays its socket to the shared port (internal/proxy/unixsocket), so the kernel gives about half of those clients
to the other proxy. The drain waits only for its own worker's sessions, and the keeper exits a second later, with the relays.
"""

import os
import re
import subprocess
import time

from lib import HOLDFAST, SPARE_PORT, ask, background, case, failed, kill_family, need, within


def start_proxy(db, name, offset, sockets):
    """Runs a further proxy, which shares SPARE_PORT."""
    head, _, rest = (db.dir / "conf" / f"{db.proxies[0]['name']}.toml").read_text().partition("[proxy]\n")
    own, bracket, tail = rest.partition("\n[")
    own = re.sub(r"(?m)^\s*(name|listen|http|reuse_port|unix_socket_dir) *=.*$", "", own)
    config = db.dir / "conf" / f"{name}.toml"
    config.write_text(f'{head}[proxy]\nname = "{name}"\nlisten = "127.0.0.1:{SPARE_PORT}"\nhttp = "127.0.0.1:{SPARE_PORT + offset}"\n'
                      f'reuse_port = true\nunix_socket_dir = "{sockets}"\n{own}{bracket}{tail}')
    with (db.root / f"{name}.log").open("w") as log:
        process = subprocess.Popen([HOLDFAST, "proxy", "--config", config], stdout=log, stderr=log)
    db.cleanup.callback(process.wait)
    db.cleanup.callback(kill_family, process)
    need(within(20, lambda: any(each["name"] == name for each in db.status().get("proxies") or [])), (db.root / f"{name}.log").read_text())
    return process


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    first, told = start_proxy(db, "one", 1, db.shared), {}
    start_proxy(db, "two", 2, db.shared)
    sessions = [db.connect(host="127.0.0.1" if os.environ.get("CONTROL") else db.shared, port=SPARE_PORT) for _ in range(16)]

    def work(number):
        for row in range(10 * number, 10 * number + 7):
            told[row] = ask(sessions[number], f"INSERT INTO t SELECT {row} FROM pg_sleep({1.5 + number / 20})")
            if failed(told[row]):
                return
    clients = [background(work, number) for number in range(16)]
    need(within(15, lambda: len(told) >= 16), "the writes did not begin")
    first.terminate()
    for client in clients:
        client.result(50)
    time.sleep(3)
    stored = {row for row, in db.server().execute("SELECT id FROM t")}
    untold = [told[row] for row in stored if failed(told[row])]
    assert not untold, f"{len(untold)} of 16 clients have a write stored for which they got {untold[0]}"
    assert stored >= {row for row, answer in told.items() if not failed(answer)}, "an acknowledged write is lost"


case(steps, replicas=0)
