"""A restore from the log that pg_receivewal has stored has every commit, as with any PostgreSQL primary.

Steps: pg_receivewal follows the primary. After a base backup, all hosts lose power during a failover, so that its epoch
never opens. A row is inserted, and the backup is restored. With CONTROL=1 the primary's history files are copied first.
Expected: the restore has the row.
Today: it ends before the skipped epoch, with no error.
Cause: a restore looks for the latest timeline only up to the first history file that is missing. The agent gives its placeholder
(internal/agent/postgres/timeline.go) to archive_command, but pg_receivewal fetches only the files of timelines that it streams.
"""

import os
import subprocess

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from lib import OWNER, Hosts, case, need, shell, value, wait_for


def stream(db):
    logins = [conninfo_to_dict(node["dsn"]) for node in db.nodes.values()]
    servers = {key: ",".join(login[key] for login in logins) for key in ("host", "port")}
    dsn = make_conninfo(**{**logins[0], **servers}, target_session_attrs="read-write")
    receiver = subprocess.Popen([db.programs / "pg_receivewal", "-d", dsn, "-D", db.shared], user=OWNER, cwd=db.shared, stderr=subprocess.DEVNULL)
    db.cleanup.callback(receiver.kill)
    wait_for(lambda: any(db.shared.glob("*.partial")), "pg_receivewal did not begin")


def store(db, sql):
    """Returns once pg_receivewal has that statement's segment."""
    with db.server() as server:
        server.execute(sql)
        segment = value(server, "SELECT pg_walfile_name(pg_switch_wal())")
        server.execute("SELECT pg_logical_emit_message(true, 'case', '')")  # no failover takes the switch back
    wait_for((db.shared / segment).exists, "pg_receivewal did not follow")


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not open again")
    stream(db)
    db.base_backup()
    store(db, "CREATE TABLE t (n int)")

    skipped = db.status()["epoch"] + 1
    db.freeze([pid for node in db.standbys() for pid in db.processes(node, "backend_type = 'startup'")])
    hosts.power_off(db.primary())
    wait_for(lambda: any(f"claimed epoch {skipped}" in (db.root / f"{node}.log").read_text() for node in db.nodes), "no failover began")
    hosts.power_off(*db.nodes)
    db.thaw(db.frozen)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not open again")
    need(db.status()["epoch"] > skipped, "no epoch was skipped")
    store(db, "INSERT INTO t VALUES (1)")
    if os.environ.get("CONTROL"):
        shell(f"cp -p {db.nodes[db.primary()]['data_dir']}/pg_wal/*.history {db.shared}")
    stored, restored = value(db.server(), "SELECT count(*) FROM t"), db.restore("SELECT count(*) FROM t")
    assert restored == stored, f"the restore has {restored} of {stored} rows"


case(steps)
