"""A restore from the log that pg_receivewal has stored has every commit, or else its stream is refused (backups.md, Archiving).

Versions: 15 and 18
Steps: without agent.history_command, run pg_receivewal on the primary and on a standby, beside a slow base backup and a standby that is no member.
Set that key, and have pg_receivewal follow the primary. All hosts lose power during a failover, so that its epoch
never opens. A row is inserted while the command fails. It is mended, and the backup is restored.
Expected: the first two streams are ended and the others are not. `holdfast check` reports that, and the failing command. The restore has the row.
Before: it ended before the skipped epoch, with no error.
Cause: a restore looks for the latest timeline only up to the first history file that is missing. The agent gave its placeholder
(internal/agent/postgres/wal/timeline.go) only to archive_command, and pg_receivewal fetches only the files of timelines that it streams.
"""

import subprocess

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from lib import OWNER, Hosts, background, case, need, value, wait_for, within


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


def refuses_streams(db):
    primary, senders = db.nodes[db.primary()]["dsn"], "SELECT array_agg(pid) FROM pg_stat_replication WHERE application_name = 'outsider'"
    db.pg("pg_basebackup", "-d", make_conninfo(primary, application_name="outsider"), "-D", "outsider", "-c", "fast", "--no-sync", "-R")
    with db.plain_server(db.shared / "outsider", "max_connections = 500"), db.server() as server:
        wait_for(lambda: value(server, senders), "the other standby does not stream")
        outsider = value(server, senders)
        slow = background(db.pg, "pg_basebackup", "-d", primary, "-D", "slow", "-c", "fast", "--no-sync", "--no-slot", "--max-rate", "8M")
        for node in db.primary(), db.standbys()[0]:
            subprocess.run(["mkdir", db.shared / node], user=OWNER, check=True)
            result = db.pg("pg_receivewal", "-d", db.nodes[node]["dsn"], "-D", node, "--no-loop", check=False)
            assert "terminating connection" in result.stdout, f"on {node}: {result.stdout}"
        assert db.check_rejects("agent.history_command"), "holdfast check does not say why"
        assert not slow.exception(), f"a base backup has failed: {slow.exception()}"
        assert value(server, senders) == outsider, "a standby's stream was ended"


def steps(db):
    refuses_streams(db)
    db.stop()
    broken = db.root / "broken"
    for node in db.nodes:
        config = db.dir / "conf" / f"{node}.toml"
        config.write_text(config.read_text().replace("[agent]\n", f"[agent]\nhistory_command = 'test ! -e {broken} && cp -n %p {db.shared}/%f || test -f {db.shared}/%f'\n"))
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
    broken.touch()
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not open again")
    need(db.status()["epoch"] > skipped, "no epoch was skipped")
    store(db, "INSERT INTO t VALUES (1)")
    assert within(30, lambda: db.check_rejects("agent.history_command fails")), "holdfast check does not report the command"
    broken.unlink()
    assert within(30, lambda: not db.check_rejects("agent.history_command")), "the command was not tried again"
    stored, restored = value(db.server(), "SELECT count(*) FROM t"), db.restore("SELECT count(*) FROM t")
    assert restored == stored, f"the restore has {restored} of {stored} rows"


case(steps)
