"""With pgBackRest too, a snapshot that is adopted a second time gets timelines of its own (backups.md, One archive for successive clusters).

It needs pgBackRest, and a release in PG_BIN_OLD that this knows.
Steps: pgBackRest keeps one full backup, and its restore_command is in agent.settings. Replace a cluster with its snapshot, take a backup, and write a row.
Replace that cluster with the same snapshot, and write another row. With CONTROL=1 pgBackRest expires nothing.
Expected: the second founding takes a later timeline, or is refused.
Before: both take the same. A new backup and `holdfast check` succeed, and that backup restores the first cluster's row.
"""

import os
import shutil
import signal
import subprocess

from lib import OWNER, PORT, Site, case, need, need_program, pg_bin, shell, within

TIMELINE = "SELECT substr(pg_walfile_name(pg_current_wal_lsn()), 1, 8)"


def steps(db):
    def backrest(*args):
        return subprocess.run([*command.split(), *args], user=OWNER, cwd=db.shared, capture_output=True, text=True)

    def new_site(name):
        site = Site(db, name, programs=pg_bin("PG_BIN_OLD"), data=data)
        site.settings.update(archive_mode="on", archive_command=f"{command} archive-push %p", restore_command=f"{command} archive-get %f %p",
                             unix_socket_directories=str(db.shared))
        site.configure("db1")
        file = site.dir / "db1.toml"
        file.write_text(file.read_text().replace(name * 16, "same" * 16))
        return site

    def from_snapshot(name):
        shutil.rmtree(data)
        shell(f"cp -a {data}.snapshot {data}")
        site = new_site(name)
        site.must("adopt", "--replace")
        site.open().setup("CHECKPOINT")  # pgBackRest wants one after a promotion
        return site

    need_program(["pgbackrest", "version"], "pgbackrest")
    db.stop()
    data, config = db.shared / "data", db.root / "pgbackrest.conf"
    config.write_text(f"[global]\nrepo1-path={db.shared}/repo\nrepo1-retention-full={9 if os.environ.get('CONTROL') else 1}\nstart-fast=y\ncompress-type=lz4\narchive-timeout=10\n"
                      f"lock-path={db.shared}/lock\nlog-path={db.shared}\n[main]\npg1-path={data}\npg1-port={PORT + 1}\npg1-socket-path={db.shared}\npg1-user=postgres\n")
    command = f"pgbackrest --config={config} --stanza=main"
    lost = new_site("lost").open()
    need(backrest("stanza-create").returncode == 0, "there is no stanza")
    lost.setup("CREATE TABLE t AS SELECT 0 AS id")
    lost.stop()
    shell(f"cp -a {data} {data}.snapshot")

    first = from_snapshot("first")
    backup = backrest("backup", "--type=full")
    need(backup.returncode == 0, backup.stdout + backup.stderr)
    first.setup("INSERT INTO t VALUES (1)")
    taken = first.ask(TIMELINE)
    first.stop()

    second = from_snapshot("second")
    second.setup("INSERT INTO t VALUES (2)")
    if second.ask(TIMELINE) == taken:
        backed_up, checked = backrest("backup", "--type=full").returncode, second.command("check").returncode
        second.stop(how=signal.SIGINT)
        shutil.rmtree(data)
        backrest("restore")
        third = new_site("third")
        third.must("adopt", "--replace")
        third.start("db1")
        opened = within(15, lambda: third.command("ready").returncode == 0)
        outcome = f"has {third.open().ask('SELECT array_agg(id) FROM t')}" if opened else "fails: " + (third.dir / "db1.log").read_text().rpartition("FATAL:")[2][:100]
        raise AssertionError(f"both clusters have timeline {taken}; a backup of [0, 2] exits with {backed_up}, check with {checked}, and the restore {outcome}")


case(steps, replicas=0)
