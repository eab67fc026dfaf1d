"""A trial stays a trial when a major upgrade is tried on it (major-upgrade.md).

Steps: open the backup of a cluster that archives as a trial. Upgrade that, start it and write a row.
Expected: it is still a trial, the archive has no new file, and it cannot be kept while the real cluster runs.
The real cluster can then be upgraded, and its next backup restores all its rows.
Before: it put over 100 files there, under the timelines that the real upgrade took next.
"""

from lib import PORT, Site, case, pg_bin, to_restore, wait_for


def steps(db):
    db.stop()
    old = pg_bin("PG_BIN_OLD")
    real = Site(db, "real", programs=old, archives=True).open()
    real.setup("CREATE TABLE t AS SELECT 0 AS id")
    wait_for((real.dir / "db1/data/holdfast.servers").exists, "the agent does not note the cluster's addresses")
    data = to_restore(db, real.back_up(), "tried")
    real.stop()
    archived = set(db.shared.glob("0000*"))

    trial = Site(db, "trial", PORT + 20, old, archives=True, data=data)
    trial.must("adopt", "--trial")
    trial.open().upgrade()
    trial.open().setup("INSERT INTO t VALUES (-1)")
    assert "is a trial" in trial.command("status").stdout, "the upgrade has ended the trial"
    trial.stop()
    assert set(db.shared.glob("0000*")) == archived, "the trial has written to the real archive"
    real.open()
    assert "still answers" in trial.open().command("adopt", "--replace").stdout, "the upgraded trial has forgotten its source"
    trial.stop()

    real.upgrade()
    real.open().back_up()
    real.setup("INSERT INTO t SELECT generate_series(1, 20)")
    real.stop()
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 21, f"the real cluster's restore has {rows} of 21 rows"


case(steps, replicas=0)
