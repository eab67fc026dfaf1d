"""An adoption does not silently change the settings that bear on answers (deploy.md, Starting from an existing database).

Steps: take a base backup of a server whose postgresql.conf, with its time zone, is outside the data directory, as on Debian. Found a cluster on it.
If that is refused, copy the file into the backup.
Expected: the cluster has that time zone.
Before: it opened at once, with UTC.
"""

import shutil

from lib import Hosts, case, shell, value, wait_for

ZONE = "timezone = 'Asia/Tokyo'"


def steps(db):
    db.stop()
    for node in db.nodes:
        shutil.rmtree(db.dir / node)
    db.pg("initdb", "-U", "postgres", "--no-sync", "old")
    shell(f"cd {db.shared}/old && rm postgresql.conf")
    with db.plain_server(db.shared / "old", ZONE) as login:
        (db.root / "trust.conf").write_text("host all,replication all 127.0.0.1/32 trust\n")
        db.pg("pg_ctl", "reload", "-D", "old")
        source = ["-h", login["host"], "-p", login["port"], "-U", "postgres"]
        db.pg("psql", *source, "-c", "CREATE DATABASE app", "-c", f"ALTER ROLE postgres PASSWORD '{db.login()['password']}'")
        wait_for(lambda: db.pg("pg_basebackup", *source, "-D", "data", "-c", "fast", "--no-sync", check=False).returncode == 0, "there is no backup")

    data, file = db.shared / "data", db.dir / "conf/db1.toml"
    file.write_text(file.read_text().replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{data}'\n"))
    Hosts(db).power_on(*db.nodes)
    wait_for(lambda: "has no postgresql.conf" in (db.root / "db1.log").read_text() or db.healthy(), "the cluster neither opened nor was refused")
    if not db.healthy():
        (db.shared / "copy.conf").write_text(ZONE + "\n")
        shutil.chown(db.shared / "copy.conf", data.owner())
        (db.shared / "copy.conf").rename(data / "postgresql.conf")
        wait_for(db.healthy, "the cluster did not open with the file")
    zone = value(db.server(), "SHOW timezone")
    assert zone == "Asia/Tokyo", f"the time zone has become {zone}"


case(steps)
