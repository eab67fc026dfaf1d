"""A stalled disk under the primary's agent.dir hangs no client unreported.

Steps: give db1's agent.dir a disk of its own, make it the primary, and freeze that disk. Run a write that divides by zero.
Expected: within 20 s it gets an answer, or `holdfast check` fails. With CONTROL=1 the disk works.
Before: it hung until the failover, which comes after 30 s, and check said ok meanwhile. Work that logs nothing goes on.
Cause: server.log lies in agent.dir (internal/agent/engine/process.go), so a process that logs waits, and that disk is judged as one with tables is (internal/cluster/stall.go).
"""

import os
import subprocess

from lib import HOLDFAST, Hosts, background, case, isolate, kill_family, need, shell, wait_for, within

isolate("--mount")


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    db.stop()
    own, image = db.dir / "db1", db.root / "disk.img"
    shell(f"mv {own} {own}.old && truncate -s 400M {image} && mkfs.ext4 -q {image} && mkdir {own} && mount -o loop {image} {own}")
    db.cleanup.callback(shell, f"umount -l {own}")
    shell(f"mv {own}.old/data {own}.data && cp -a {own}.old/. {own} && mkdir {own}/data && mount --bind {own}.data {own}/data")
    Hosts(db).power_on(*db.nodes)
    wait_for(db.healthy, "the cluster did not open again")
    wait_for(lambda: db.holdfast("switchover", "--to", "db1") and db.roles().get("db1") == "primary", "no switchover")
    proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf" / "proxy1.toml"], stderr=subprocess.DEVNULL)
    db.cleanup.callback(kill_family, proxy)
    need(within(30, db.healthy) and not db.writes_within(15, "INSERT INTO t SELECT 1 FROM pg_sleep(2)"), "the proxy does not serve")
    if not os.environ.get("CONTROL"):
        db.cleanup.callback(shell, f"fsfreeze -u {own}")
        shell(f"fsfreeze -f {own}")
    answer = background(db.once, "INSERT INTO t VALUES (1 / (random() * 0)::int)")
    assert within(20, answer.done) or db.holdfast("check").returncode, "the statement has hung for 20 s, and check says ok"


case(steps)
