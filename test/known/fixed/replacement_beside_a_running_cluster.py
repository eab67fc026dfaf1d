"""No copy takes the place of a cluster that still answers (backups.md, Replacing the cluster).

Steps: restore the backup of a running cluster beside it, with another secret, and say `adopt --replace`. Open it as a trial, and say that again.
Commit 20 rows in the real cluster, stop it, and say it once more.
Expected: the first two are refused, the backup restores all 21 rows, and the third succeeds.
Before: the copy archived timelines ahead of the real cluster's, whose restores then lacked its later commits.
"""

from lib import PORT, Site, case, to_restore, wait_for


def steps(db):
    def is_refused():
        result = copy.command("adopt", "--replace")
        return result.returncode and f"still answers at 127.0.0.1:{PORT + 1}" in result.stdout

    db.stop()
    real = Site(db, "real", archives=True).open()
    real.setup("CREATE TABLE t AS SELECT 0 AS id")
    wait_for((real.dir / "db1/data/holdfast.servers").exists, "the agent does not note the cluster's addresses")
    copy = Site(db, "copy", PORT + 20, archives=True, data=to_restore(db, real.back_up(), "copy"))
    assert is_refused(), "a backup may replace a cluster that runs"
    copy.must("adopt", "--trial")
    copy.open()
    assert is_refused(), "a trial may replace a cluster that runs"

    real.setup("INSERT INTO t SELECT generate_series(1, 20)")
    real.stop()
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 21, f"the real cluster's backup restores {rows} of 21 rows"
    copy.must("adopt", "--replace")


case(steps, replicas=0)
