"""A stalled archive costs archiving, and not the cluster. A command that is running when a server is stopped gets 3 s.

Steps: the archive's disk stalls (fsfreeze, on a loop device of the case's own). The databases' disks are well. The operator switches
over, and later the new primary's server crashes.
Expected: each former primary comes back as a standby, and the cluster serves. Plain PostgreSQL restarts beside such a command.
With CONTROL=1 the archive's disk works.
Before: a former primary stays "starting", with no reason in status, check or its log, until the archive's disk moves. After the second change nothing is served.
"""

import os
import time

from lib import ARCHIVE, case, isolate, need, shell, wait_for, within

isolate("--mount")


def steps(db):
    image = db.root / "archive.img"
    shell(f"truncate -s 200M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {db.shared} && chown postgres {db.shared}")
    db.cleanup.callback(shell, f"fsfreeze -u {db.shared}; umount -l {db.shared}")
    db.setup("CREATE TABLE t (n int)")
    wait_for(db.could_switch_over, "a standby cannot be promoted")
    if not os.environ.get("CONTROL"):
        shell(f"fsfreeze -f {db.shared}")

    def fill_a_segment():
        db.server().execute("INSERT INTO t VALUES (0); SELECT pg_switch_wal()")
        time.sleep(2)

    fill_a_segment()
    need(within(10, lambda: db.holdfast("switchover").returncode == 0), "no switchover")
    within(15, db.healthy)
    fill_a_segment()
    db.crash(db.primary())
    time.sleep(1)
    error = db.writes_within(25, "INSERT INTO t VALUES (1)")
    assert not error, f"nothing has been served for 25 s: {error}; {db.roles()}"


case(steps, settings={"archive_mode": "on", "archive_command": ARCHIVE})
