"""A trial of a backup does not spoil the real cluster's restores, even if it has that one's secret and cannot reach it.

Steps: take a base backup, and stop the cluster. Found a trial on the backup, with the same secret and archive, and stop it.
Start the real cluster, commit 20 rows, and let it archive them. Restore the backup. With CONTROL=1 the trial has archive_mode off.
Expected: the restore has the 20 rows, or `holdfast check` reports the archive.
Before: the restore followed the trial, and succeeded without them.
"""

import os
import subprocess
import tomllib

from lib import ARCHIVE, Hosts, case, try_out, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    wait_for(lambda: os.path.exists(db.nodes["db1"]["data_dir"] + "/holdfast.archived.by"), "the agent does not look after the archive")
    db.base_backup()
    db.stop()
    data = db.shared / "trial"
    subprocess.run(["cp", "-a", db.shared / "backup", data], check=True)
    (data / "recovery.signal").touch()
    with (data / "postgresql.auto.conf").open("a") as settings:
        settings.write(f"restore_command = 'cp {db.shared}/%f %p'\n")
    try_out(db, data, tomllib.loads((db.dir / "conf/db1.toml").read_text())["secret"], "off" if os.environ.get("CONTROL") else "on")

    Hosts(db).power_on(*db.nodes)
    wait_for(lambda: db.healthy() and db.status().get("serving"), "the cluster did not start again")
    db.server().execute("INSERT INTO t SELECT generate_series(1, 20)")
    last = value(db.server(), "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    wait_for((db.shared / last).exists, "the log was not archived")
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 20 or db.check_rejects("archive"), f"the real cluster's restore has {rows} of 20 archived rows"


case(steps, replicas=0, settings={"archive_mode": "on", "archive_command": ARCHIVE})
