"""A new primary opens although the one standby that it has must be rebuilt, and has no room for a second database.

Steps: of five nodes two have nearly full disks, and are paused until the log that they need is gone. The primary and one other die.
With CONTROL=1 the disks have room.
Expected: a write succeeds within 12 s.
Today: the two keep their data, since it may have the only other copy of some commits, and the cluster waits.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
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
    for name, node in db.nodes.items():  # disks of their own, whose size can be changed
        data, aside = node["data_dir"], db.root / "aside"
        subprocess.run(f"mv {data} {aside} && mkdir {data} && mount -t tmpfs disk {data} && cp -a {aside}/. {data} && rm -r {aside}", shell=True, check=True)
        db.cleanup.callback(subprocess.run, ["umount", "-l", data])
    db.cleanup.callback(lambda: hosts.power_off(*hosts.agents))
    hosts.power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not start again")
    primary, admin, (winner, third, *cramped) = db.primary(), db.server(), db.standbys()
    paused = [pid for node in cramped for pid in hosts.pids(node)]
    send_signal(signal.SIGSTOP, paused)
    for node in cramped:
        admin.execute(f"SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE application_name LIKE '{node}@%'")
        data = db.nodes[node]["data_dir"]
        if not os.environ.get("CONTROL"):
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used + (60 << 20)}", data], check=True)
    for _ in range(3):
        for _ in range(15):
            admin.execute("SELECT pg_current_xact_id()")
            admin.execute("SELECT pg_switch_wal()")
        admin.execute("CHECKPOINT")
        time.sleep(1.5)
        db.server(winner).execute("CHECKPOINT")
    hosts.power_off(primary, third)
    send_signal(signal.SIGCONT, paused)
    answers = []
    within(12, lambda: answers.append(write(db, "CREATE TABLE IF NOT EXISTS t ()")) or answers[-1] == "CREATE TABLE")
    assert answers[-1] == "CREATE TABLE", f"no write after 12 s: {answers[-1]}"


if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"]).returncode:
    lib.finish(2, "cannot run: it takes root, and a mount namespace")
if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, __file__], {**os.environ, "OWN_MOUNTS": "1"})
case(steps, replicas=4, settings={"wal_keep_size": "4MB", "max_slot_wal_keep_size": "8MB", "max_wal_size": "16MB", "min_wal_size": "4MB"})
