"""A backup that was restored as a plain server founds no cluster on a timeline that the archive has from another (backups.md, Restoring a backup).

Steps: as in restored_server_shares_a_timeline, but the restore_command is only on the plain server's command line. If the adoption is refused, put it in agent.settings.
Expected: the adoption is refused for want of that command, and then for its timeline.
Before: the cluster opened, since the agent could not look into the archive.
"""

import shutil

from lib import ARCHIVE, SPARE_PORT, Hosts, case, need, shell, value, wait_for


def steps(db):
    def write():
        with db.server() as server:
            server.execute("INSERT INTO t VALUES (1)")
            wait_for((db.shared / value(server, "SELECT pg_walfile_name(pg_switch_wal())")).exists, "nothing is archived")

    def expect_refusal(words):
        hosts.power_on(*db.nodes)
        wait_for(lambda: words in (db.root / "db1.log").read_text() or db.healthy(), "the cluster neither opened nor was refused")
        assert not db.healthy(), "a cluster has opened on a timeline that the archive has from another server"
        hosts.power_off(*db.nodes)

    data, file, restore = db.shared / "data", db.dir / "conf/db1.toml", f"'cp {db.shared}/%f %p'"
    db.setup("CREATE TABLE t (n int)")
    db.base_backup()
    write()
    shell(f"cp -a {db.shared}/backup {data} && touch {data}/recovery.signal")
    db.pg("pg_ctl", "start", "-D", data, "-l", "data.log", "-o", f"-c archive_mode=off -c restore_command={restore} -p {SPARE_PORT} -k {db.shared}")
    wait_for(lambda: "ready to accept connections" in (db.shared / "data.log").read_text(), "the restore did not end")
    db.pg("pg_ctl", "stop", "-D", data)
    wait_for(db.could_switch_over, "a standby cannot be promoted")
    need(db.holdfast("switchover").returncode == 0, "there was no switchover")
    write()
    db.stop()
    for node in db.nodes:
        shutil.rmtree(db.dir / node)

    hosts = Hosts(db)
    file.write_text(file.read_text().replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{data}'\n"))
    expect_refusal("put a restore_command")
    file.write_text(file.read_text().replace("[agent.settings]\n", f"[agent.settings]\nrestore_command = {restore}\n"))
    expect_refusal("the archive has another of that number")


case(steps, settings={"archive_mode": "on", "archive_command": ARCHIVE})
