"""A restore can be done over after its host was lost while the cluster was being founded (backups.md, One archive for successive clusters).

Steps: replace a lost cluster with its backup. The archive takes 0.3 s for a file. Kill the agent and its server once some history files are stored.
Restore the same backup again, on a new host. With CONTROL=1 the first restore is left out.
Expected: the second restore opens with all 21 rows.
Before: its recovery fails, as does that of any backup, since the latest timeline in the archive is a placeholder.
"""

import os
import signal

from lib import Site, case, family, send_signal, to_restore, wait_for, within


def steps(db):
    def replacement(name, delay):
        site = Site(db, name, archives=True, data=to_restore(db, backup, name))
        site.settings["archive_command"] = f"sleep {delay}; " + site.settings["archive_command"]
        site.configure("db1")
        site.must("adopt", "--replace")
        site.start("db1")
        return site

    db.stop()
    lost = Site(db, "lost", archives=True).open()
    lost.setup("CREATE TABLE t AS SELECT 0 AS id")
    backup = lost.back_up()
    lost.setup("INSERT INTO t SELECT generate_series(1, 20)")
    lost.stop()

    if not os.environ.get("CONTROL"):
        first = replacement("first", 0.3)
        wait_for(lambda: len(list(db.shared.glob("*.history"))) > 15, "no history files are stored")
        send_signal(signal.SIGKILL, family(first.running["db1"].pid))
        first.stop("db1")

    second = replacement("second", 0)
    log = second.dir / "db1.log"
    wait_for(lambda: second.command("ready").returncode == 0 or "FATAL" in log.read_text(), "it neither opened nor failed")
    assert within(5, lambda: second.command("ready").returncode == 0), "the restore fails: " + log.read_text().rpartition("FATAL:")[2][:100]
    rows = second.open().ask("SELECT count(*) FROM t")
    assert rows == 21, f"the restore has {rows} of 21 rows"


case(steps, replicas=0)
