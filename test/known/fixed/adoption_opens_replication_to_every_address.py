"""An adoption is refused while an old line for replication is limited to a role or a network (adopting.md, What changes).

Steps: a plain server has the usual lines: passwords from anywhere for applications, and replication only for one role from one address.
Adopt it, and ask for a base backup from an address that the old server refused.
With CONTROL=1 the line for applications is limited to the host itself.
Expected: the adoption names the line, or the backup is refused as before.
Before: the cluster opens with no word, and the role copies the whole database from there.
"""

import os

from lib import PORT, SPARE_PORT, Site, case, dial, need, wait_for

RULE = "host replication replicator 192.0.2.7/32 scram-sha-256"


def steps(db):
    def copies(port):
        return db.pg("pg_basebackup", "-d", f"host=127.0.0.1 port={port} user=replicator password=secret", "-D", "taken", "-c", "fast", "--no-sync", check=False).returncode == 0

    db.stop()
    data = db.shared / "old"
    db.pg("initdb", "-U", "postgres", "--no-sync", "--wal-segsize=1", data)
    (data / "pg_hba.conf").write_text(f"local all all trust\n{RULE}\nhost all all {'127.0.0.1/32' if os.environ.get('CONTROL') else '0.0.0.0/0'} scram-sha-256\n")
    db.pg("pg_ctl", "start", "-D", data, "-l", "old.log", "-o", f"-p {SPARE_PORT} -k {db.shared}")
    try:
        with dial(host=str(db.shared), port=SPARE_PORT, user="postgres") as session:
            session.execute("ALTER ROLE postgres PASSWORD 'secret'; CREATE USER replicator REPLICATION PASSWORD 'secret'")
            session.execute("CREATE DATABASE app")
        need(not copies(SPARE_PORT), "the old server does not go by its rules")
    finally:
        db.pg("pg_ctl", "stop", "-D", data)

    site = Site(db, "site", data=data, agent="adopt = true")
    site.start("db1")
    wait_for(lambda: RULE in (site.dir / "db1.log").read_text() or site.command("ready").returncode == 0, "it neither opened nor was refused")
    assert site.command("ready").returncode or not copies(PORT + 1), "the line was dropped with no word, and a base backup is given to an address that it kept out"


case(steps, replicas=0)
