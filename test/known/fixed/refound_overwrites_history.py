"""Founding the cluster again on a survivor leaves the lost nodes' archived timeline restorable.

Steps: take a base backup. The primary's host goes down. The other two go on in the next epoch, commit a row and archive it, and are then lost for good.
Follow "When most nodes are lost" on the first host. The archive now has the only copy of that row, so restore the lost epoch's timeline as a plain server to get it back.
The archive is pgBackRest's, which the manual names. ARCHIVE=cp uses a plain cp, and ARCHIVE=manual the manual's command, which never overwrites.
Expected: the restore has both rows.
The cluster may refuse to open, if it says that it needs a restore_command. It must then open with one, and a restore of the latest timeline must have its commits.
Before: the lost epoch's history file in the archive said "This epoch is not an ancestor", and the restore failed. With CONTROL=1 the cluster is not founded again.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from lib import HOLDFAST, OWNER, ask, case, dial, failed, need, need_program, value, wait_for, within

os.environ["PG_BIN"] = os.environ["PG_BIN_OLD"]  # Debian's pgBackRest is too old for 18
KIND = os.environ.get("ARCHIVE", "pgbackrest")
REST = "pgbackrest --config={shared}/rest.conf --stanza=s --pg1-path=$PWD"
PUSH = {"pgbackrest": REST + " archive-push %p", "cp": "cp %p {shared}/%f",
        "manual": "cmp -s %p {shared}/%f || (test ! -f {shared}/%f && cp %p {shared}/%f.part && mv {shared}/%f.part {shared}/%f)"}[KIND]
GET = REST + " archive-get %f %p" if KIND == "pgbackrest" else "cp {shared}/%f %p"


def create_stanza(db):
    need_program(["pgbackrest", "version"], "pgbackrest")
    (db.shared / "rest.conf").write_text(f"[global]\nrepo1-path={db.shared}/repo\nlock-path={db.shared}/lock\nlog-level-file=off\ncompress-type=none\n")
    subprocess.run(["pgbackrest", f"--config={db.shared}/rest.conf", "--stanza=s", f"--pg1-path={db.shared}/backup", "--no-online",
                    "stanza-create"], user=OWNER, check=True)


def archive_all(db, primary=None):
    primary = primary or db.primary()
    server = db.server(primary)
    last = value(server, "SELECT pg_walfile_name(pg_switch_wal() - 1) FROM pg_logical_emit_message(true, 'x', 'x')")
    need(within(40, (Path(db.nodes[primary]["data_dir"]) / f"pg_wal/archive_status/{last}.done").exists), "nothing is archived")


def restore(db, data, settings):
    subprocess.run(["cp", "-a", db.shared / "backup", data], check=True)
    (data / "recovery.signal").touch()
    with (data / "postgresql.auto.conf").open("a") as conf:
        conf.write(f"restore_command = '{GET.format(shared=db.shared)}'\n{settings}\n")


def start(db, kind, name):
    process = subprocess.Popen([HOLDFAST, kind, "--config", db.dir / "conf" / f"{name}.toml"], stderr=subprocess.DEVNULL)
    db.cleanup.callback(stop, process)
    return process


def stop(*processes):
    for process in processes:
        process.send_signal(signal.SIGINT)
    for process in processes:
        process.wait()


def steps(db):
    db.stop()
    agents, proxy = {name: start(db, "agent", name) for name in db.nodes}, start(db, "proxy", "proxy1")
    wait_for(db.healthy, "the cluster did not open again")
    need(not db.writes_within(20, "CREATE TABLE t (n int)"), "the cluster does not serve")
    db.base_backup()
    if KIND == "pgbackrest":
        create_stanza(db)
    db.setup("INSERT INTO t VALUES (1)")
    archive_all(db)
    survivor = db.primary()
    stop(agents[survivor])
    need(not db.writes_within(25, "INSERT INTO t VALUES (2)"), "there was no failover")
    archive_all(db)
    timeline = db.status()["epoch"]
    stop(*agents.values(), proxy)

    if not os.environ.get("CONTROL"):
        (db.dir / survivor / "agent.json").unlink()
        shutil.rmtree(db.dir / survivor / "etcd")
        for name in {survivor, "db1", "proxy1"}:
            config = db.dir / "conf" / f"{name}.toml"
            head, *nodes = config.read_text().split("[[node]]")
            config.write_text("[[node]]".join([head, *[node for node in nodes if f"name = '{survivor}'" in node]]))
        agent, config = start(db, "agent", survivor), db.dir / "conf" / f"{survivor}.toml"
        start(db, "proxy", "proxy1")

        def refuses():
            return "restore_command" in subprocess.run([HOLDFAST, "status", "--config", config], capture_output=True, text=True).stdout

        need(within(25, lambda: refuses() or not failed(db.once("SELECT 1"))), "the new cluster neither serves nor says why")
        if failed(db.once("SELECT 1")):
            stop(agent)
            setting = f"restore_command = '{GET.format(shared=db.shared)}'\n"
            config.write_text(config.read_text().replace("[agent.settings]\n", "[agent.settings]\n" + setting))
            start(db, "agent", survivor)
        need(not db.writes_within(25, "INSERT INTO t VALUES (3), (4)"), "the new cluster does not serve")
        archive_all(db, survivor)
        rows = count_restored(db, "latest")
        assert rows == 3, f"a restore of the new cluster's timeline has {rows} of 3 rows"

    rows = count_restored(db, timeline)
    assert rows == 2, f"the lost nodes' timeline {timeline}, which only the archive has, can no longer be restored: {rows}"


def count_restored(db, timeline):
    data = db.shared / f"again-{timeline}"
    restore(db, data, f"recovery_target_timeline = '{timeline}'")
    try:
        with db.plain_server(data, "hot_standby = off") as login:
            wait_for(lambda: db.pg("pg_isready", "-h", login["host"], "-p", login["port"], check=False).returncode == 0, "hung")
            rows = ask(dial(**login, dbname="app"), "SELECT count(*) FROM t")
    except Exception:
        rows = [line.partition("FATAL:")[2] for line in Path(f"{data}.log").read_text().splitlines() if "FATAL" in line][:1]
    return rows


case(steps, programs="PG_BIN_OLD", settings={"archive_mode": "on", "archive_command": PUSH})
