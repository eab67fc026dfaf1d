"""A cluster goes on writing on thinly provisioned disks, whose room is enough for its tables and for the log that it needs.

Steps: each node's disk states 20 GB and holds 450 MB. A client logs 600 MB, with checkpoints, into a database that stays small.
With CONTROL=1 the disks state what they hold.
Expected: every write succeeds.
Today: each agent keeps log by a tenth of the stated size, so all the disks fill at once and the cluster stops.
It needs root and loop devices. It works in namespaces of its own, since on a loopback address the default does not go by the disk.
"""

import os
import re
import subprocess

from lib import Hosts, case, isolate, need, shell, within, write

ADDRESS = "192.0.2.1"
STATED = "450M" if os.environ.get("CONTROL") else "20G"


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    db.stop()
    for name, node in db.nodes.items():
        data, store, config = node["data_dir"], db.root / f"store-{name}", db.dir / "conf" / f"{name}.toml"
        shell(f"mkdir {store} && mount -t tmpfs -o size=450M store {store}")
        db.cleanup.callback(subprocess.run, ["umount", "-l", store])
        shell(f"mv {data} {store}.files && mkdir {data} && truncate -s {STATED} {store}/disk && mkfs.ext4 -q -m 0 -N 4096 -O ^has_journal {store}/disk && "
              f"mount -o loop,noinit_itable,errors=remount-ro {store}/disk {data}")
        db.cleanup.callback(subprocess.run, ["umount", "-l", data])
        shell(f"cp -a {store}.files/. {data} && rmdir {data}/lost+found")
        config.write_text(re.sub(r"(?m)^sql = '127.0.0.1", f"sql = '{ADDRESS}", config.read_text()))
        node["dsn"] = node["dsn"].replace("127.0.0.1", ADDRESS)
    Hosts(db).power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not start again")
    for logged in range(0, 600, 20):
        for sql in "SELECT pg_logical_emit_message(true, 'load', repeat('x', 20 << 20)) IS NULL", "CHECKPOINT", "INSERT INTO t VALUES (1)":
            assert within(15, lambda: write(db, sql) in (False, "CHECKPOINT", "INSERT 0 1")), f"no write for 15 s, after {logged} MB of log: {db.roles()}"


isolate("--mount", "--net")
case(steps, before=lambda: shell(f"ip address add {ADDRESS}/32 dev lo"), settings={"max_wal_size": "32MB", "min_wal_size": "32MB"})
