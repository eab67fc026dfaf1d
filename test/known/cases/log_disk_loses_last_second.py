"""A former primary whose log's disk has lost only its last second never shows what a failover has lost.

Steps: the volume of a primary's log comes back as it was under 2 s before the host died, as a disk does that lies about
its cache, or one that is replicated asynchronously. A large DELETE was waiting for the standbys, and had pushed its pages out of the buffers.
Expected (F18): the node is rebuilt or kept out, and the table has all its acknowledged rows.
Today: it follows with no rewind, and after a switchover to it most rows are gone for every client.
Cause: the disks are stamped every 2 s (tendStamps in internal/agent/postgres/tablespaces.go), so both have the same stamp, and checkLogStamp (oldlog.go) passes.
With CONTROL=1 the snapshot is 5 s older, and the node is rebuilt.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

import lib
from lib import Hosts, case, need, value, within, write


ROWS = 60000


def steps(db):
    db.stop()
    hosts, db.direct = Hosts(db), True
    hosts.power_on(*db.nodes)
    need(within(30, db.healthy), "the cluster did not start again")
    db.setup(f"CREATE TABLE t AS SELECT n, repeat('x', 200) FROM generate_series(1, {ROWS}) n", "CREATE TABLE other (n int)", "VACUUM FREEZE ANALYZE t", "CHECKPOINT")
    old, snapshot = db.primary(), db.root / "snapshot"
    log = Path(db.nodes[old]["data_dir"], "pg_wal")
    time.sleep(1)
    stamp = lambda: [entry.stat().st_mtime for entry in log.glob("holdfast.stamp.*")]
    before = stamp()
    within(3, lambda: stamp() != before)  # only to make the outcome the same each time
    subprocess.run(["cp", "-a", log, snapshot], check=True)
    time.sleep(5 if os.environ.get("CONTROL") else 0)
    writer, admin = db.server(), db.server()
    db.stall_replication()
    lib.background(writer.execute, "DELETE FROM t")
    need(within(2.5, lambda: value(admin, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query LIKE 'DELETE%'")), "it does not wait")
    hosts.power_off(old)
    need(within(30, lambda: write(db, "INSERT INTO other VALUES (1)") == "INSERT 0 1"), "there was no failover")
    db.setup(*["INSERT INTO other VALUES (1)"] * 20)
    need(db.once("SELECT count(*) FROM t") == ROWS, "the DELETE has survived")
    shutil.rmtree(log)
    snapshot.rename(log)
    hosts.power_on(old)
    if not within(30, db.healthy):
        return need(not os.environ.get("CONTROL"), "the node did not come back")
    time.sleep(2)
    db.holdfast("switchover", "--to", old)
    rows = value(db.server(), "SELECT count(*) FROM t")
    assert rows == ROWS, f"of {ROWS} acknowledged rows, after a switchover the primary has {rows}"


case(steps, settings={"shared_buffers": "4MB"})
