"""A cluster that is founded on a snapshot has backups of its own, also if that snapshot has been adopted before (backups.md).

Steps: stop a cluster that archives. Replace it with a copy of its data directory, write row 1 and stop. Do that over with three nodes, take a backup and write row 2.
Expected: the backup restores rows 0 and 2, and `holdfast check` has no word against the archive. It has an error for the first cluster, if that is started again.
Before: both clusters took the same timeline, and the restore had rows 0 and 1.
"""

import re
import subprocess

from lib import PATIENCE, Site, case, within


def steps(db):
    db.stop()
    lost = Site(db, "lost", archives=True).open()
    lost.setup("CREATE TABLE t AS SELECT 0 AS id")
    lost.stop()
    for row, nodes in (1, 1), (2, 3):
        data = db.shared / f"copy{row}"
        subprocess.run(["cp", "-a", lost.dir / "db1" / "data", data], check=True)
        site = Site(db, f"try{row}", nodes=nodes, archives=True, data=data)
        site.must("adopt", "--replace")
        site.open().back_up()
        site.setup(f"INSERT INTO t VALUES ({row})")
        said = site.command("check").stdout
        assert "archive" not in said, said
        site.stop()
    rows = db.restore("SELECT array_agg(id ORDER BY id) FROM t")
    assert rows == [0, 2], f"the cluster had the rows [0, 2], and its own backup restores {rows}"
    lost.open()
    assert within(PATIENCE, lambda: re.search("(?m)^error.*archive has refused", lost.command("check").stdout)), "the replaced cluster passes the check"


case(steps, replicas=0)
