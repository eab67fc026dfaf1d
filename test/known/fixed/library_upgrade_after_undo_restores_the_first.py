"""With an archive_library too, an upgrade can be undone and done over (backups.md, One archive for successive clusters).

Steps: a cluster archives with basic_archive, and has the restore_command in agent.settings, as major-upgrade.md asks.
Upgrade it, write, undo, and upgrade again. Take a base backup, commit 20 rows, stop, and restore that backup.
With CONTROL=1 the first upgrade and the undo are left out.
Expected: the restore has all 22 rows.
Before: both upgrades take the same timeline, the archive refuses the second's files, and the restore lacks the rows.
"""

import os

from lib import CannotRun, Site, case, pg_bin, wait_for, within


def steps(db):
    db.stop()
    old = pg_bin("PG_BIN_OLD")
    site = Site(db, "site", programs=old)
    site.settings.update({"archive_mode": "on", "archive_library": "basic_archive", '"basic_archive.archive_directory"': str(db.shared),
                          "restore_command": f"cp {db.shared}/%f %p"})
    site.configure("db1")
    site.open().setup("CREATE TABLE t AS SELECT 0 AS id")
    wait_for(lambda: str(site.ask("SELECT shobj_description('holdfast_agent'::regrole, 'pg_authid')")).startswith("timeline"), "the agent notes no timeline")
    timeline, first = "SELECT substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8)", None
    if not os.environ.get("CONTROL"):
        site.upgrade()
        site.open().setup("INSERT INTO t VALUES (-1)")
        first = site.ask(timeline)
        site.stop()
        site.must("pg-upgrade", "--undo")
        site.switch_release(old)
        site.open()
    site.setup("CREATE TABLE later AS SELECT generate_series(1, 1000) AS id; INSERT INTO t VALUES (-2)")

    site.upgrade()
    site.open().back_up()
    second = site.ask(timeline)
    site.setup("INSERT INTO t SELECT generate_series(1, 20)")
    site.ask("SELECT pg_switch_wal()")
    stuck = not within(10, lambda: site.ask("SELECT count(*) FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'") == 0)
    checked = site.command("check").returncode
    site.stop(*["proxy", "db1"], how=2 if stuck else 15)
    try:
        rows = db.restore("SELECT count(*) FROM t")
    except CannotRun:
        rows = "none"
    assert rows == 22, f"the upgrades took the timelines {first} and {second}, check exits with {checked}, and the new backup restores {rows} of 22 rows"


case(steps, replicas=0)
