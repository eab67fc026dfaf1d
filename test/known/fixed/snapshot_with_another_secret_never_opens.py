"""A snapshot opens as a trial with another secret (backups.md, As a trial beside the cluster).

Steps: give a copy of a stopped primary's data directory to an agent with other ports and another secret.
Expected: it serves the row.
Before: every promotion failed for the password of holdfast_agent.
"""

import subprocess

from lib import PORT, Site, case


def steps(db):
    db.stop()
    real = Site(db, "real").open()
    real.setup("CREATE TABLE t AS SELECT 1 AS id")
    real.stop()
    subprocess.run(["cp", "-a", real.dir / "db1" / "data", db.shared / "snapshot"], check=True)
    trial = Site(db, "trial", PORT + 20, data=db.shared / "snapshot")
    trial.must("adopt", "--trial")
    assert trial.open().ask("SELECT count(*) FROM t") == 1, "the row is lost"


case(steps, replicas=0)
