"""A primary whose tablespace's disk has gone back does not serve it, even if its agent was down at the time.

Steps: in a cluster of one, kill the agent and copy a tablespace. Insert rows on a direct connection, and make checkpoints until
that log is gone. Cut the power, and put the copy back. With CONTROL=1 the tablespace is left alone.
Expected: the node serves the rows, or says why it does not serve.
Before: it served without them.
"""

import os
import shutil
import subprocess
from pathlib import Path

from lib import OWNER, PATIENCE, Hosts, case, value, wait_for, within


def steps(db):
    db.stop()
    hosts, (name,), space, snapshot = Hosts(db), db.nodes, db.shared / "space", db.shared / "snapshot"
    hosts.power_on(name)
    wait_for(lambda: db.status().get("serving"), "the cluster did not start again")
    subprocess.run(["mkdir", space], user=OWNER, check=True)
    session = db.server()
    for sql in f"CREATE TABLESPACE space LOCATION '{space}'", "CREATE TABLE t (n int) TABLESPACE space", "CHECKPOINT":
        session.execute(sql)

    def stamps():
        return [entry.stat().st_mtime for entry in space.glob("*/holdfast.stamp.*")]

    wait_for(stamps, "the tablespace is not stamped")
    first = stamps()
    wait_for(lambda: session.execute("CHECKPOINT") and stamps() != first, "the tablespace is not stamped again")
    hosts.agents[name].kill()
    hosts.agents[name].wait()
    subprocess.run(["cp", "-a", space, snapshot], check=True)
    (copied,) = [entry.stat().st_mtime for entry in snapshot.glob("*/holdfast.stamp.*")]
    session.execute("INSERT INTO t SELECT generate_series(1, 20)")
    segment = Path(db.nodes[name]["data_dir"], "pg_wal", value(session, "SELECT pg_walfile_name(pg_current_wal_lsn())"))
    wait_for(lambda: session.execute("SELECT pg_switch_wal(); CHECKPOINT") and not segment.exists(), "the log is kept")
    within(PATIENCE, lambda: any(note.stat().st_mtime > copied for note in (db.dir / name).glob("server/restamp.*")))  # the gate may be slow
    hosts.power_off(name)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(space)
        snapshot.rename(space)

    hosts.power_on(name)
    wait_for(lambda: db.status().get("serving") or "tablespace" in str(db.status()), "the node neither serves nor says why")
    if db.status().get("serving"):
        rows = value(db.server(), "SELECT count(*) FROM t")
        assert rows == 20, f"the node serves {rows} of 20 acknowledged rows"


case(steps, replicas=0, settings={"wal_keep_size": "16MB"})
