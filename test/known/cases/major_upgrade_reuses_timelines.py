"""After a major upgrade that keeps the archive, a new base backup and the archive restore to the last row.

Steps: with the manual's archive_command, run a cluster of PostgreSQL 15 through two failovers. Upgrade it as docs/operations.md says, which leaves agent.settings
as they are. Take a new base backup, fail over, commit a row and let it be archived. Restore.
Expected: the restore has the row, or the upgraded cluster refuses to open and says why.
Today: the new cluster uses the old one's timeline numbers again. The archive takes its segments, but keeps the old history files, so no new backup can be restored.
`holdfast check` only says to mark those files as done "if the archive has that file", which this case does, and then reports nothing.
Cause: pg_upgrade leaves timeline 1, and claim (internal/cluster/watch.go) skips timelines only above 1. The manual asks for a new archive, which this case leaves out.
With CONTROL=1 the archive is emptied at the upgrade.
"""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from lib import HOLDFAST, case, need, pg_bin, value, within

CONTROL = os.environ.get("CONTROL")


def start(db, name, *prefix):
    with (db.root / f"{name}.log").open("a") as log:
        process = subprocess.Popen([*prefix, HOLDFAST, "agent", "--config", db.dir / "conf" / f"{name}.toml"], stderr=log)
    db.cleanup.callback(process.wait)
    db.cleanup.callback(process.send_signal, signal.SIGINT)
    return process


def archive_all(db):
    """Returns the name of the last segment."""
    db.setup("SELECT pg_current_xact_id()")
    last = value(db.server(), "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    need(within(40, (db.shared / last).exists), "nothing is archived")
    return last


def steps(db):
    db.setup("CREATE TABLE t (n int)", "INSERT INTO t VALUES (1)")
    for _ in range(2):
        db.fail_over()
        need(within(30, db.healthy), "no healing")
    archive_all(db)
    last, old_bin, new_bin = db.primary(), pg_bin("PG_BIN_OLD"), pg_bin()
    db.stop()
    old, new = db.shared / "old", db.shared / "new"
    Path(db.nodes[last]["data_dir"]).rename(old)
    db.pg("pg_ctl", "start", "-D", old, "-l", "old.log", "-o", f"-c listen_addresses= -k {db.shared}", programs=old_bin)
    db.pg("pg_ctl", "stop", "-D", old, programs=old_bin)
    db.pg("initdb", "-U", "postgres", "-E", "UTF8", "--locale=C.UTF-8", "--data-checksums", "--wal-segsize=1", new)
    db.pg("pg_upgrade", "-U", "postgres", "-b", old_bin, "-B", new_bin, "-d", old, "-D", new)
    if CONTROL:
        for file in db.shared.glob("0*"):
            file.unlink()
    for name in db.nodes:
        shutil.rmtree(db.dir / name)
        (db.dir / name).mkdir(0o711)
        conf = db.dir / "conf" / f"{name}.toml"
        conf.write_text(conf.read_text().replace(str(old_bin), str(new_bin)).replace("[agent]\n", "[agent]\n" + "adopt = true\n" * (name == last)))
    new.rename(db.nodes[last]["data_dir"])
    for name in db.nodes:
        start(db, name)
    if not within(30, db.healthy):
        return need(not CONTROL, "the upgraded cluster did not open")
    db.base_backup()
    db.fail_over()
    need(within(30, db.healthy), "no healing")
    db.server().execute("INSERT INTO t VALUES (2)")
    for _ in range(10):
        db.server().execute("SELECT pg_switch_wal() FROM pg_logical_emit_message(true, 'x', 'x')")
        for path in re.findall(r"create (\S+\.done)", db.holdfast("check").stdout):
            Path(path).touch()
        time.sleep(1)
    said = db.holdfast("check").stdout.splitlines()[-1]
    try:
        rows = db.restore("SELECT count(*) FROM t")
    except Exception:
        rows = [line.partition("FATAL:")[2] for line in (db.shared / "restored.log").read_text().splitlines() if "FATAL" in line][:1]
    assert rows == 2, f"the restore gave {rows}; holdfast check had said: {said}"


case(steps, programs="PG_BIN_OLD", settings={"archive_mode": "on", "archive_command":
     "cmp -s %p {shared}/%f || (test ! -f {shared}/%f && cp %p {shared}/%f.part && mv {shared}/%f.part {shared}/%f)"})
