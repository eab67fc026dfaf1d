"""An upgrade that is undone, and later done again, leaves a cluster whose backups can be restored (major-upgrade.md).

Steps: upgrade a cluster that archives, and write a row. Go back, and write another. Upgrade again, take a backup, and commit 20 rows.
Expected: the backup restores all 22 rows.
Before: both upgrades took the same timelines, the archive took no more WAL, and the restore had 2 rows.
"""

from lib import Site, case, pg_bin, wait_for


def steps(db):
    db.stop()
    old = pg_bin("PG_BIN_OLD")
    site = Site(db, "site", programs=old, archives=True).open()
    site.setup("CREATE TABLE t AS SELECT 0 AS id")
    wait_for(lambda: str(site.ask("SELECT shobj_description('holdfast_agent'::regrole, 'pg_authid')")).startswith("timeline"), "the agent notes no timeline")
    site.upgrade()
    site.open().setup("INSERT INTO t VALUES (-1)")
    site.stop()
    site.must("pg-upgrade", "--undo")
    site.switch_release(old)
    site.open().setup("CREATE TABLE later AS SELECT generate_series(1, 1000) AS id; INSERT INTO t VALUES (-2)")

    site.upgrade()
    site.open().back_up()
    site.setup("INSERT INTO t SELECT generate_series(1, 20)")
    site.stop()
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 22, f"after the second upgrade, its backup restores {rows} of 22 rows"


case(steps, replicas=0)
