"""A restore opens with an archive_command that writes under one fixed temporary name (backups.md, Archiving).

Steps: the command accepts an identical file, never overwrites, and writes under a fixed temporary name, which is safe since PostgreSQL runs one at a time.
Replace the cluster with its backup, commit 20 rows, stop, and restore the same backup again as a plain server.
With CONTROL=1 the temporary name has %f in it.
Expected: the cluster opens, and the restore has all 21 rows.
Before: it does not open, and status says "archive_command fails".
"""

import os

from lib import Site, case, to_restore, within


def steps(db):
    def new_site(name, data=None):
        site, part = Site(db, name, archives=True, data=data), f"{db.shared}/incoming{'.%f' if os.environ.get('CONTROL') else ''}"
        site.settings["archive_command"] = f"cmp -s %p {db.shared}/%f || {{ test ! -f {db.shared}/%f && cp %p {part} && sync {part} && mv {part} {db.shared}/%f; }}"
        site.configure("db1")
        return site

    db.stop()
    lost = new_site("lost").open()
    lost.setup("CREATE TABLE t AS SELECT 0 AS id")
    backup = lost.back_up()
    lost.stop()

    site = new_site("site", to_restore(db, backup, "data"))
    site.must("adopt", "--replace")
    site.start("db1")
    assert within(60, lambda: site.command("ready").returncode == 0, pause=0.5), f"the cluster does not open: {site.command('status').stdout}"
    site.open().setup("INSERT INTO t SELECT generate_series(1, 20)")
    said = [line for line in site.command("check").stdout.splitlines() if "archive" in line]
    site.stop()
    stored = {int(path.stem, 16) for path in db.shared.glob("*.history")}
    missing = sorted(set(range(min(stored), max(stored))) - stored)
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 21, f"the backup restores {rows} of 21 rows, the archive lacks the histories {missing}, and check said {said}"


case(steps, replicas=0)
