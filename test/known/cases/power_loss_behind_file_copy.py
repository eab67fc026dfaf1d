"""A cluster opens by itself after a power loss just behind CREATE DATABASE ... STRATEGY FILE_COPY.

Steps: before the standbys' agents can ask for a restartpoint, copy a database, change it, and copy it again. All nodes lose power, and return.
With WHO=standbys the primary stays up.
Expected: a write succeeds within 20 s.
Today: neither standby can replay that log again, and a node that does not start has no vote.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import lib
from lib import ask, case, need, send_signal, within


class Hosts:
    """Runs the agents of a cluster that has been stopped."""

    def __init__(self, db):
        self.db, self.agents = db, {}
        db.cleanup.callback(lambda: self.power_off(*self.agents))

    def power_on(self, *nodes):
        for node in nodes:
            with (self.db.root / f"{node}.log").open("a") as log:
                self.agents[node] = subprocess.Popen([lib.HOLDFAST, "agent", "--config", self.db.dir / "conf" / f"{node}.toml"], stdout=log, stderr=log)

    def pids(self, node):
        pids = [self.agents[node].pid] if self.agents[node].poll() is None else []
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.readlink(process / "fd/0").startswith(f"{self.db.dir / node}/"):
                    pids.append(int(process.name))
        return pids

    def power_off(self, *nodes):
        for number in signal.SIGSTOP, signal.SIGKILL:
            send_signal(number, [pid for node in nodes for pid in self.pids(node)])
        need(within(10, lambda: not any(self.pids(node) for node in nodes)), "a node did not stop")
        for node in nodes:
            with contextlib.suppress(OSError, IndexError):  # a real host's shared memory would go too
                memory = Path(self.db.nodes[node]["data_dir"], "postmaster.pid").read_text().split("\n")[6].split()[1]
                subprocess.run(["ipcrm", "-m", memory], capture_output=True)


def write(db, sql):
    """Tries a statement on the primary, for a few seconds."""
    try:
        return ask(db.server(options="-c statement_timeout=3s"), sql) if db.status().get("serving") else "no primary"
    except (lib.psycopg.OperationalError, lib.CannotRun) as error:
        return str(error)


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not start again")
    primary, standbys = db.server(), db.standbys()
    primary.execute("CREATE DATABASE live")
    primary.execute("CHECKPOINT")
    for node in standbys:
        need(within(10, lambda: ask(db.server(node), "SELECT count(*) FROM pg_database WHERE datname = 'live'") == 1), "a standby lags")
        db.server(node).execute("CHECKPOINT")
    send_signal(signal.SIGSTOP, [hosts.agents[node].pid for node in standbys])
    primary.execute("CREATE DATABASE copy TEMPLATE live STRATEGY file_copy")
    with db.server(dbname="live") as live:
        live.execute("CREATE TABLE t AS SELECT 1")
    primary.execute("CREATE DATABASE second TEMPLATE live STRATEGY file_copy")  # which writes the template's pages out
    for node in standbys:
        need(within(10, lambda: ask(db.server(node), "SELECT count(*) FROM pg_database WHERE datname = 'second'") == 1), "a standby lags")
    lost = standbys if os.environ.get("WHO") == "standbys" else db.nodes
    hosts.power_off(*lost)
    hosts.power_on(*lost)
    healed = within(20, lambda: db.healthy() and write(db, "CREATE TABLE IF NOT EXISTS t ()") == "CREATE TABLE")
    assert healed, f"no write after 20 s: {db.roles()}"


case(steps)
