"""A former primary whose log's disk has lost only its last second keeps no change that a failover has lost (F18).

Steps: copy the primary's pg_wal just after its disks were stamped. Stall replication, and on a direct connection TRUNCATE a table without waiting
for the standbys. The host dies, and the failover loses that commit. The node returns with the copy as its pg_wal, and is switched over to.
Expected: the table has all its acknowledged rows.
Before: it had none. The table's file was empty, so no page showed that the log was old, and the node followed with no rewind.
With CONTROL=1 the node returns with its own pg_wal.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from lib import Hosts, case, need, send_signal, value, wait_for, within, write

ROWS = 1000
COUNT = "SELECT count(*) FROM t"


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(lambda: db.healthy() and db.status().get("serving"), "the cluster did not start again")
    old, session, snapshot = db.primary(), db.server(), db.root / "snapshot"
    for sql in f"CREATE TABLE t AS SELECT generate_series(1, {ROWS}) n", "VACUUM FREEZE ANALYZE t", "CHECKPOINT", "SET synchronous_commit = local":
        session.execute(sql)
    for node in db.standbys():
        standby = db.server(node)
        wait_for(lambda: value(standby, "SELECT to_regclass('t') IS NOT NULL"), "a standby lags")
    log, senders = Path(db.nodes[old]["data_dir"], "pg_wal"), db.processes(old, "backend_type = 'walsender'")

    def stamps():
        return [entry.stat().st_mtime for entry in log.glob("holdfast.stamp.*")]

    for _ in range(2):  # the checkpoint brings one forward
        before = stamps()
        wait_for(lambda: stamps() != before, "the disks are not stamped")
    subprocess.run(["cp", "-a", log, snapshot], check=True)
    send_signal(signal.SIGSTOP, [hosts.agents[old].pid, *senders])
    try:
        session.execute("TRUNCATE t")
    finally:
        hosts.power_off(old)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(log)
        snapshot.rename(log)

    need(within(20, lambda: write(db, COUNT) == ROWS), "no failover undid the TRUNCATE")
    hosts.power_on(old)
    need(within(25, db.healthy), "the node did not come back")
    wait_for(db.could_switch_over, "a standby cannot be promoted")
    db.holdfast("switchover", "--to", old)
    need(within(10, lambda: db.status().get("primary") == old and db.status().get("serving")), "there was no switchover")
    rows = value(db.server(), COUNT)
    assert rows == ROWS, f"the table had {ROWS} rows after the failover, and has {rows} after a switchover"


case(steps, settings={"autovacuum": "off"})
