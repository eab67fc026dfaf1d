"""A backup that was restored as a plain server and stopped cleanly can found the new cluster, with the old archive (backups.md, Restoring a backup).

Steps: restore a backup as a plain server, to look at it, and stop that. The old cluster switches over, as it does by itself if the primary's agent is stopped first.
Stop it, and found a cluster on the restored server.
Expected: the adoption is refused. With CONTROL=1 there is no switchover, and the cluster opens.
Before the fix: the archive refuses two files for ever, check reports an error despite the new backup, and every server keeps all log from there, up to 64 GB.
The advice, to mark a file that the archive has with the same content, does not apply. A restore of the older backup ends without the new cluster's commits.
"""

import os
import shutil

from lib import SPARE_PORT, Hosts, case, need, shell, value, wait_for, within

MANUAL = "cmp -s %p {shared}/%f || {{ test ! -f {shared}/%f && part=$(mktemp {shared}/%f.XXXXXX) && cp %p $part && mv $part {shared}/%f; }}"


def steps(db):
    def write():
        with db.server() as server:
            server.execute("INSERT INTO t VALUES (1)")
            wait_for((db.shared / value(server, "SELECT pg_walfile_name(pg_switch_wal())")).exists, "nothing is archived")

    def refused():
        return "the archive has another of that number" in (db.root / "db1.log").read_text()

    data, file = db.shared / "data", db.dir / "conf/db1.toml"
    db.setup("CREATE TABLE t (n int)")
    db.base_backup()
    write()
    shell(f"cp -a {db.shared}/backup {data} && touch {data}/recovery.signal && echo \"restore_command = 'cp {db.shared}/%f %p'\" >>{data}/postgresql.auto.conf")
    db.pg("pg_ctl", "start", "-D", data, "-l", "data.log", "-o", f"-c archive_mode=off -c max_logical_replication_workers=0 -p {SPARE_PORT} -k {db.shared}")
    within(30, lambda: "ready to accept connections" in (db.shared / "data.log").read_text())
    db.pg("pg_ctl", "stop", "-D", data)
    if not os.environ.get("CONTROL"):
        wait_for(db.could_switch_over, "a standby cannot be promoted")
        need(db.holdfast("switchover").returncode == 0, "there was no switchover")
    write()
    db.stop()
    for node in db.nodes:
        shutil.rmtree(db.dir / node)
    file.write_text(file.read_text().replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{data}'\n"))
    Hosts(db).power_on(*db.nodes)
    wait_for(lambda: refused() or db.healthy(), "the cluster neither opened nor was refused")
    assert refused() != bool(os.environ.get("CONTROL")), "only a database whose timeline the archive has from another server must be refused"


case(steps, settings={"archive_mode": "on", "archive_command": MANUAL})
