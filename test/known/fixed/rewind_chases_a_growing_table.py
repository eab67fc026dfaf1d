"""A crashed primary rejoins while an application goes on appending to a table (N8).

Steps: three nodes. The other servers are 10 ms (or RTT_MS) away from the primary's agent.
An application appends 1.5 MB a second (or KB_S) to one table. The primary crashes with a commit that no standby has.
With CONTROL=1 the application writes as much log, but no table grows.
Expected: the node is a standby again within 45 s. It has a few pages to undo.
Before the fix: it stays "rebuilding" for as long as the load lasts, or until it has read to the end of the table's gigabyte, which takes 22 minutes at this
round trip. Meanwhile the cluster survives no further failure. Any table that grows by more than 8 KiB in a round trip does it: 4 MB a second at 2 ms.
Cause: askNext (internal/agent/postgres/match.go) reads a file until the source's ends, but sizes each request by the length that the file had when it
was listed. Beyond that it asks for one page in each round trip. Replay would bring those pages anyway. Copies by comparison use the same code.
"""

import contextlib
import os
import socket
import subprocess
import threading
import time

from lib import HOLDFAST, SPARE_PORT, Hosts, ask, background, case, isolate, kill_family, need, need_program, shell, within

ROWS = int(os.environ.get("KB_S", 1500)) // 5
APPEND = f"INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, {ROWS})"
LOG_ONLY = f"SELECT pg_logical_emit_message(true, 'case', repeat('x', {ROWS * 1000}))"


def slow_down(db, group, nodes):
    """Passes the new connections of the agent in that group to those nodes' servers through a relay, which holds each request for a round trip."""
    def pump(source, target, delay):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(delay)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def relay(listener, port):
        while True:
            near, far = listener.accept()[0], socket.socket()
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            far.connect_ex(("127.0.0.1", port))
            background(pump, near, far, float(os.environ.get("RTT_MS", 10)) / 1000)
            background(pump, far, near, 0)

    for spare, node in enumerate(nodes, SPARE_PORT):
        port = int(db.nodes[node]["dsn"].rpartition(":")[2].partition("/")[0])
        background(relay, socket.create_server(("127.0.0.1", spare)), port)
        shell(f"nft 'table ip far {{ chain out {{ type nat hook output priority 0; meta skgid {group} tcp dport {port} redirect to {spare}; }}; }}'")


def steps(db):
    def load(session):
        due = time.monotonic()
        while not done.wait(max(0, (due := due + 0.2) - time.monotonic())):
            ask(session, LOG_ONLY if os.environ.get("CONTROL") else APPEND)

    db.stop()
    hosts, groups = Hosts(db), {node: 4200 + i for i, node in enumerate(db.nodes)}
    for node in db.nodes:
        with (db.root / f"{node}.log").open("a") as log:
            hosts.agents[node] = subprocess.Popen([HOLDFAST, "agent", "--config", db.dir / "conf" / f"{node}.toml"], stderr=log, group=groups[node])
    db.cleanup.callback(kill_family, subprocess.Popen([HOLDFAST, "proxy", "--config", db.proxies[0]["config"]], stderr=subprocess.DEVNULL))
    need(within(30, db.healthy) and not db.writes_within(15, "SELECT 1"), "the cluster did not start again")
    db.setup("CREATE TABLE events (note text)", "CREATE TABLE mark (n int)")
    done = threading.Event()
    db.cleanup.callback(done.set)
    background(load, db.connect())
    time.sleep(3)
    need(within(10, db.healthy), "the standbys do not keep up")
    old, session = db.primary(), db.server()
    slow_down(db, groups[old], db.standbys())
    senders = db.stall_replication()
    background(ask, session, "INSERT INTO mark VALUES (1)")
    time.sleep(0.5)
    db.fail_over(senders)
    began = time.monotonic()
    while (role := db.roles().get(old)) != "standby" and time.monotonic() - began < 45:
        time.sleep(1)
    need("rebuilding to follow" in (db.root / f"{old}.log").read_text(), "the node had not diverged")
    waited = time.monotonic() - began
    print(f"{old} is {role} after {waited:.0f} s")
    done.set()
    healed = within(20, db.healthy)
    assert role == "standby", f"{waited:.0f} s after the failover {old} is {role}; once the load had stopped it {'rejoined' if healed else 'took over 20 s more'}"


isolate("--net")
case(steps, before=lambda: need_program(["nft", "--version"], "nftables"))
