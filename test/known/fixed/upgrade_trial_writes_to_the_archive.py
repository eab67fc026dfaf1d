"""A trial of a major upgrade keeps out of the real cluster's archive.

Steps: upgrade a base backup as the manual says, and found a cluster on it, with a secret of its own and the real one's
archive_command. With CONTROL=1 it has archive_mode off.
Expected: the archive gains no timeline.
Before: it gained the trial's, under the names that the real upgrade would use.
"""

import os
import subprocess

from lib import ARCHIVE, SPARE_PORT, case, pg_bin, try_out, value, wait_for

NOTE = "SELECT shobj_description('holdfast_agent'::regrole, 'pg_authid')"
WAITING = "SELECT count(*) FROM pg_ls_archive_statusdir() WHERE name ~ 'ready$'"


def steps(db):
    session, old, new = db.server(), db.shared / "backup", db.shared / "new"
    wait_for(lambda: value(session, NOTE) and not value(session, WAITING), "the archive did not catch up")
    db.base_backup()
    db.pg("pg_ctl", "start", "-D", old, "-l", "old.log", "-o", f"-p {SPARE_PORT} -c listen_addresses= -k {db.shared}", programs=db.programs)
    db.pg("pg_ctl", "stop", "-D", old, programs=db.programs)
    db.pg("initdb", "-U", "postgres", "-E", "UTF8", "--locale=C.UTF-8", "--data-checksums", "--wal-segsize=1", "--no-sync", new)
    db.pg("pg_upgrade", "-U", "postgres", "-b", db.programs, "-B", pg_bin(), "-d", old, "-D", new, "-p", SPARE_PORT, "-P", SPARE_PORT + 1, "--no-sync")
    subprocess.run(["cp", *old.glob("*.conf"), new], check=True)

    before = set(db.shared.glob("*.history"))
    try_out(db, new, "f0e1d2c3" * 8, "off" if os.environ.get("CONTROL") else "on")
    gained = set(db.shared.glob("*.history")) - before
    assert not gained, f"the trial has put {len(gained)} history files in the real cluster's archive"


case(steps, replicas=0, programs="PG_BIN_OLD", settings={"archive_mode": "on", "archive_command": ARCHIVE})
