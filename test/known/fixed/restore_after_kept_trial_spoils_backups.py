"""A restore that is done over has backups of its own, also if the first try was a trial that was kept (backups.md).

Steps: a cluster archives, and is lost. Open two trials on its backup. Keep the first, restart it and stop it. Try to keep the second.
Restore the same backup with `adopt --replace`, take a new backup, and commit 20 rows.
Expected: the second trial is not kept. Both backups restore all 21 rows.
Before: the last cluster took the kept trial's timelines, and its backup restored 1 row with no error.
"""

from lib import PORT, Site, case, to_restore

BALLAST = "CREATE TABLE ballast AS SELECT repeat('x', 1000) FROM generate_series(1, {})"


def steps(db):
    def restored(name, order, port=PORT):
        site = Site(db, name, port, archives=True, data=to_restore(db, old, name))
        site.must("adopt", order)
        return site.open()

    db.stop()
    lost = Site(db, "lost", archives=True).open()
    lost.setup("CREATE TABLE t AS SELECT 0 AS id")
    old = lost.back_up("old")
    lost.stop()

    first, twin = restored("first", "--trial"), restored("twin", "--trial", PORT + 20)
    first.setup(BALLAST.format(8000))
    first.must("adopt", "--replace")
    first.stop()
    assert first.open().ask("SHOW archive_mode") == "on", "a restart straight after --replace is a trial again"
    first.stop()
    refusal = twin.command("adopt", "--replace")
    assert refusal.returncode and "timelines of another cluster" in refusal.stdout, "two trials were kept on the same timelines"
    twin.stop()

    second = restored("second", "--replace")
    second.back_up()
    second.setup(BALLAST.format(16000) + "; INSERT INTO t SELECT generate_series(1, 20)")
    second.stop()
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 21, f"the new backup restores {rows} of 21 rows"
    (db.shared / "backup").rename(db.shared / "new")
    old.rename(db.shared / "backup")
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 21, f"the old backup restores {rows} of 21 rows"


case(steps, replicas=0)
