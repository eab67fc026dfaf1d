"""A new primary opens although the one standby that it has must be rebuilt, and has no room for a second database.

Steps: of five nodes two have nearly full disks, and are paused until the log that they need is gone. The primary and one other die.
With CONTROL=1 the disks have room.
Expected: a write succeeds within 12 s.
Today: the two keep their data, since it may have the only other copy of some commits, and the cluster waits.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

import lib
from lib import Hosts, case, need, send_signal, within, write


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
