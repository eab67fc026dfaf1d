"""A server that archives with pgBackRest and archive-async=y can be adopted (adopting.md, backups.md).

It needs pgBackRest, and a release in PG_BIN_OLD that this knows.
Steps: a plain server archives with pgBackRest, and `pgbackrest check` passes. Stop it, and adopt it with the same command.
With CONTROL=1 pgBackRest is not asynchronous.
Expected: the cluster opens, and archives.
Before: it never opens, and status says "archive_command fails", although the command works. The old server has been stopped by then.
"""

import os
import subprocess

from lib import OWNER, SPARE_PORT, Site, case, dial, need, need_program, pg_bin, within


def steps(db):
    def backrest(*args):
        result = subprocess.run([*command.split(), *args], user=OWNER, cwd=db.shared, capture_output=True, text=True)
        need(result.returncode == 0, result.stdout + result.stderr)

    need_program(["pgbackrest", "version"], "pgbackrest")
    db.stop()
    old, data, config = pg_bin("PG_BIN_OLD"), db.shared / "old", db.root / "pgbackrest.conf"
    config.write_text(f"[global]\nrepo1-path={db.shared}/repo\nspool-path={db.shared}/spool\nlock-path={db.shared}/lock\nlog-path={db.shared}\n"
                      f"archive-async={'n' if os.environ.get('CONTROL') else 'y'}\n[main]\npg1-path={data}\npg1-port={SPARE_PORT}\npg1-socket-path={db.shared}\npg1-user=postgres\n")
    command = f"pgbackrest --config={config} --stanza=main"
    db.pg("initdb", "-U", "postgres", "--no-sync", "--wal-segsize=1", data, programs=old)
    with (data / "postgresql.conf").open("a") as file:
        file.write(f"archive_mode = on\narchive_command = '{command} archive-push %p'\n")
    db.pg("pg_ctl", "start", "-D", data, "-l", "old.log", "-o", f"-p {SPARE_PORT} -k {db.shared}", programs=old)
    try:
        backrest("stanza-create")
        with dial(host=str(db.shared), port=SPARE_PORT, user="postgres") as session:
            session.execute("ALTER ROLE postgres PASSWORD 'secret'")
            session.execute("CREATE DATABASE app")
        backrest("check")
    finally:
        db.pg("pg_ctl", "stop", "-D", data, programs=old)

    site = Site(db, "site", programs=old, data=data, agent="adopt = true")
    site.start("db1")
    opened = within(80, lambda: site.command("ready").returncode == 0 or "archive_command fails" in (site.dir / "db1.log").read_text(), pause=0.5)
    assert opened and within(10, lambda: site.command("ready").returncode == 0), f"the cluster does not open: {site.command('status').stdout}"
    site.open().setup("CREATE TABLE t ()")
    segment = site.ask("SELECT pg_walfile_name(pg_switch_wal() - 1)")
    assert within(30, lambda: any(db.shared.glob(f"repo/archive/main/*/*/{segment}*"))), "the cluster does not archive"


case(steps, replicas=0)
