"""A cluster of three gets a primary, although the data disk of the election's winner has just stalled.

Steps: each node has its data directory on a volume of its own, and its log elsewhere. Freeze the successor's volume, and switch over at once.
Expected: one of the two sound nodes serves within 25 s.
Before: the successor won before its trial write was overdue, and its promotion hung for as long as the disk did. The former primary
had restarted, so the two others alone were no proof that they had every commit (covers in internal/shared/cluster/quorum.go).
With CONTROL=1 the volume does not stall. It needs root and a loop device, and works in a mount namespace of its own.
"""

import os
import subprocess
import sys

from lib import Hosts, background, case, need, wait_for, within, write


def shell(command):
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    need(result.returncode == 0, result.stderr)


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    db.stop()
    for name, node in db.nodes.items():
        data, disk, log = node["data_dir"], db.root / f"disk-{name}", db.shared / f"log-{name}"
        shell(f"mv {data}/pg_wal {log} && ln -s {log} {data}/pg_wal && mv {data} {disk}.files && mkdir {data} && truncate -s 300M {disk} && "
              f"mkfs.ext4 -q {disk} && mount -o loop {disk} {data}")
        db.cleanup.callback(subprocess.run, ["umount", "-l", data])
        shell(f"cp -a {disk}.files/. {data} && rmdir {data}/lost+found")
    Hosts(db).power_on(*db.nodes)

    def ready():
        status = db.status()
        return status.get("successor") and sum(bool(node.get("promotable")) for node in status["nodes"]) == 2

    wait_for(ready, "the cluster did not start again")
    before = db.status()
    if not os.environ.get("CONTROL"):
        volume = db.nodes[before["successor"]]["data_dir"]
        db.cleanup.callback(subprocess.run, ["fsfreeze", "-u", volume])
        shell(f"sync -f {volume} && fsfreeze -f {volume}")  # a long freeze would give the stall away
    background(db.holdfast, "switchover", "--to", before["successor"])
    need(within(10, lambda: not db.status().get("serving") or db.status()["epoch"] > before["epoch"]), "there was no switchover")
    wrote = within(25, lambda: write(db, "INSERT INTO t VALUES (1)") == "INSERT 0 1")
    assert wrote, f"no primary for 25 s, with one node's data disk stalled: {db.roles()}"


is_root = os.geteuid() == 0
if is_root and not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", __file__], {**os.environ, "OWN_MOUNTS": "1"})
case(steps, before=lambda: need(is_root, "run it as root"))
