"""A node finishes its copy while a database in use is cloned again and again with STRATEGY FILE_COPY.

Steps: keep cloning a database, changing it, and dropping the clone before last. Empty a standby.
With CONTROL=1 the original is not changed.
Expected: the standby is back within 20 s.
Today: its log always has a clone whose original changed afterwards, so its copy starts over each time.
"""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import lib
from lib import case, need, send_signal, within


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


def clone(admin, dsn, done):
    n = 2
    while not done:
        n += 1
        admin.execute(f"CREATE DATABASE clone{n} TEMPLATE live STRATEGY file_copy")
        if not os.environ.get("CONTROL"):
            with lib.dial(**{**lib.conninfo_to_dict(dsn), "dbname": "live"}) as live:
                live.execute(f"CREATE TABLE t{n} ()")
        admin.execute(f"DROP DATABASE IF EXISTS clone{n - 2}")


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not start again")
    admin, node, done = db.server(), db.standbys()[0], []
    admin.execute("CREATE DATABASE live")
    hosts.power_off(node)
    shutil.rmtree(db.nodes[node]["data_dir"])
    cloning = lib.background(clone, admin, db.nodes[db.primary()]["dsn"], done)
    need(within(10, lambda: not db.healthy()), "the node is not missed")
    hosts.power_on(node)
    back = within(20, db.healthy)
    done.append(True)
    cloning.result()
    assert back, f"after 20 s the node is {db.roles()[node]}"


case(steps)
