"""A trial leaves its source's archive, subscription and proxies alone, until `holdfast adopt --replace` (backups.md, Restoring a backup).

Steps: back up a cluster that archives and subscribes, and stop it. Found a cluster on the backup, with the same hosts, files and proxy.
It is refused. Say `holdfast adopt --trial`, switch over, and commit on the publisher. Then say `--replace`, and restart the agents.
Expected: until then the archive gains nothing, the publisher's slot stays, and the proxy serves nobody. Afterwards all three are the new cluster's.
Before: such a trial passed for a restore.
Versions: 15 and 18
"""

import shutil
import signal
import subprocess

from lib import ARCHIVE, HOLDFAST, SPARE_PORT, Hosts, case, dial, failed, need, value, wait_for, within

SLOT = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots"


def steps(db):
    def archived():
        return set(db.shared.glob("0*"))

    def logs(name, words):
        return words in (db.root / f"{name}.log").read_text()

    db.pg("initdb", "-N", "-U", "postgres", "publisher")
    with db.plain_server("publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t")
        db.setup("CREATE TABLE t (n int)",
                 f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={SPARE_PORT} user=postgres' PUBLICATION p WITH (copy_data = false)")
        db.base_backup()
        db.stop()
        wait_for(lambda: value(publisher, "SELECT NOT active FROM pg_replication_slots"), "the source still subscribes")
        files, confirmed = archived(), value(publisher, SLOT)
        publisher.execute("INSERT INTO t VALUES (1)")

        for node in db.nodes:
            shutil.rmtree(db.dir / node)
        file, hosts = db.dir / "conf/db1.toml", Hosts(db)
        file.write_text(file.read_text().replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{db.shared}/backup'\n"))
        hosts.power_on(*db.nodes)
        with (db.root / "proxy.log").open("w") as log:
            proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", db.dir / "conf/proxy1.toml"], stdout=log, stderr=log)
        db.cleanup.callback(proxy.wait)
        db.cleanup.callback(proxy.terminate)
        wait_for(lambda: logs("db1", "holdfast adopt --trial") or db.healthy(), "the copy neither opened nor was refused")
        assert not db.healthy(), "the copy has opened with its source's archive"

        need(db.holdfast("adopt", "--trial").returncode == 0, "the command was refused")
        wait_for(db.could_switch_over, "the trial did not open")
        switchover = db.holdfast("switchover")
        need(switchover.returncode == 0, switchover.stderr)
        wait_for(db.could_switch_over, "the former primary did not come back")
        db.server().execute("SELECT pg_switch_wal()")
        assert within(30, lambda: logs("proxy", "belongs to a trial")), "the proxy does not say why it serves nobody"
        assert failed(db.once("SELECT 1", connect_timeout=2)), "the proxy serves the trial"
        for command in "check", "status":
            assert "is a trial" in db.holdfast(command).stdout, f"holdfast {command} does not speak of the trial"
        assert archived() == files, f"the trial has archived {len(archived() - files)} files"
        assert value(publisher, SLOT) == confirmed, "the trial has read the subscription's slot"

        need(db.holdfast("adopt", "--replace").returncode == 0, "the trial was not ended")
        assert not db.writes_within(60, "SELECT 1"), "the proxy does not serve the replacement"
        wait_for(lambda: db.holdfast("check").stdout.count("until it is restarted") == len(db.nodes), "holdfast check asks for no restart")
        for node in [*db.standbys(), db.primary()]:
            hosts.agents[node].send_signal(signal.SIGTERM)
            hosts.agents[node].wait()
            hosts.power_on(node)
            wait_for(db.could_switch_over, f"{node} did not come back")
        assert within(60, lambda: db.once("SELECT count(*) FROM t") == 1), "the replacement lacks the publisher's row"
        last = value(db.server(), "SELECT pg_walfile_name(pg_switch_wal() - 1)")
        assert within(60, (db.shared / last).exists), "the replacement does not archive"


case(steps, settings={"archive_mode": "on", "archive_command": ARCHIVE})
