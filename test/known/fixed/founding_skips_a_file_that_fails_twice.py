"""A founding leaves no gap in the archive's history files, also if the archive fails now and then (backups.md, Archiving).

Steps: the manual's command fails twice for one history file, as over a bad link, and works from then on. With CONTROL=1 it fails once.
Replace the cluster with its backup, commit 20 rows, stop, and restore the same backup again as a plain server.
Expected: the restore has all 21 rows.
Before: that file is never stored, and the restore fails. `holdfast check` says nothing.
"""

import os

from lib import CannotRun, Site, case, to_restore


def steps(db):
    def new_site(name, data=None):
        site = Site(db, name, archives=True, data=data)
        tries, failures = db.shared / "tries", 1 if os.environ.get("CONTROL") else 2
        flaky = f"if test %f = 00000020.history; then echo >>{tries}; test $(wc -l <{tries}) -gt {failures} || exit 1; fi; "
        site.settings["archive_command"] = flaky + site.settings["archive_command"]
        site.configure("db1")
        return site

    db.stop()
    lost = new_site("lost").open()
    lost.setup("CREATE TABLE t AS SELECT 0 AS id")
    backup = lost.back_up()
    lost.stop()

    site = new_site("site", to_restore(db, backup, "data"))
    site.must("adopt", "--replace")
    site.open().setup("INSERT INTO t SELECT generate_series(1, 20)")
    said = [line for line in site.command("check").stdout.splitlines() if "archive" in line]
    site.stop()
    stored = {int(path.stem, 16) for path in db.shared.glob("*.history")}
    missing = sorted(set(range(min(stored), max(stored))) - stored)
    try:
        rows = db.restore("SELECT count(*) FROM t")
    except CannotRun:
        rows = "none"
    assert rows == 21, f"the backup restores {rows} of 21 rows, the archive lacks the histories {missing}, and check said {said}"


case(steps, replicas=0)
