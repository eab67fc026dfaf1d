"""Standbys that are stopped with commits that the archive lacks archive them, or say so.

Steps: take a base backup, and commit 20 rows. The hosts of the primary and of one standby lose power, so none follows.
Stop the last agent, and restore the backup with the whole archive. With CONTROL=1 the primary has archived its segment.
Expected: the restore has the 20 rows, or that agent exits with an error.
Before: it exited with 0, and the restore succeeded without them.
"""

import os
from pathlib import Path

from lib import ARCHIVE, Hosts, ask, case, value, wait_for


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(lambda: db.healthy() and db.status().get("serving"), "the cluster did not start again")
    primary, (lost, last), session = db.primary(), db.standbys(), db.server()

    def archive():
        name = value(session, "SELECT pg_walfile_name(pg_switch_wal() - 1)")
        wait_for((db.shared / name).exists, "the log was not archived")

    db.base_backup()
    session.execute("CREATE TABLE t (id int)")
    archive()
    session.execute("INSERT INTO t SELECT generate_series(1, 20)")
    if os.environ.get("CONTROL"):
        archive()
    survivor, marks = db.server(last), [Path(db.nodes[last]["data_dir"], name) for name in ("holdfast.archived", "holdfast.archived.by")]
    wait_for(lambda: ask(survivor, "SELECT count(*) FROM t") == 20 and all(map(Path.exists, marks)), "the standby did not catch up")
    hosts.power_off(primary, lost)
    hosts.agents[last].terminate()
    complained, rows = hosts.agents[last].wait() != 0, db.restore("SELECT count(*) FROM t")
    assert complained or rows == 20, f"the last agent exited with 0, and the restore has {rows} of 20 acknowledged rows"


case(steps, settings={"archive_mode": "on", "archive_command": ARCHIVE, "autovacuum": "off"})
