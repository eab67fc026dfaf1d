"""Clients on the Unix socket can connect for each request, however few TCP ports the host has to spare.

Steps: in a network namespace with 200 ephemeral ports, a client logs in by the socket, asks, and hangs up with no Terminate,
as a script does that just exits. It does so 350 times, at most 50 a second. That stands for about 500 a second on a host with the usual
28,000 ports. With CONTROL=1 it does so 50 times.
Expected: each login succeeds, as on PostgreSQL's or PgBouncer's socket. So does one by TCP afterwards.
Before the fix: from about the 200th on, the socket's connections are closed with no error, and the proxy logs nothing.
Meanwhile nothing on the host can open a TCP connection: "Cannot assign requested address".
Cause: the keeper relays each client over a new TCP connection (relay in internal/proxy/unixsocket). It binds a source address
before it connects, so a port in TIME_WAIT is not used again for a minute, by it or by any connect on the host. The error is dropped.
"""

import os
import socket
import subprocess
import time

import psycopg

from lib import HOLDFAST, PORT, Error, ask, case, dial, failed, isolate, need, shell, socket_of, within


def reopen(db, more="", programs=None):
    """Stops the cluster, and starts it again with more lines in its configuration. Says whether it came up."""
    db.stop()
    config, listing = db.root / "settings.toml", db.dir / "cluster.json"
    config.write_text(config.read_text() + more)
    with (db.root / "up.log").open("w") as log:
        db.up = subprocess.Popen([HOLDFAST, "up", "--dir", db.dir, "--pg-bin", programs or db.programs, "--port", str(PORT),
                                  "--config", config, *db.flags[:2]], stdout=log, stderr=log)
    return within(25, lambda: listing.exists() or db.up.poll() is not None) and db.up.poll() is None and within(20, db.healthy)


def log_in(**login):
    try:
        with dial(**login) as session, socket_of(session) as connection:
            answer = ask(session, "SELECT current_user")
            connection.shutdown(socket.SHUT_RDWR)
            return answer
    except psycopg.OperationalError as error:
        return Error(None, str(error).rpartition("failed: ")[2])


def steps(db):
    need(reopen(db, f'[proxy]\nunix_socket_dir = "{db.shared}"\n'), "no second start")
    shell("echo 40000 40199 >/proc/sys/net/ipv4/ip_local_port_range")  # the namespace's own
    for number in range(50 if os.environ.get("CONTROL") else 350):
        time.sleep(0.02)
        if failed(answer := log_in(**{**db.login(), "host": db.shared})):
            raise AssertionError(f"login {number} gets {answer}; one by TCP then gets {log_in(**db.login())}")
    assert not failed(answer := log_in(**db.login())), f"a login by TCP gets {answer}"


isolate("--net")
case(steps, replicas=0)
