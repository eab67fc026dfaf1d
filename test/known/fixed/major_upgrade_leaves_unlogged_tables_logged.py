"""A major upgrade as the manual describes it leaves unlogged tables unlogged, as pg_upgrade does (major-upgrade.md).

Versions: 15 and 18
Steps: make an unlogged table with a row and no key, and a publication of all tables. Stop the cluster, upgrade it, and say `holdfast adopt --replace`.
It goes to the same release, since 15.20 cannot be upgraded to 18.6.
Expected: the table is unlogged, has its row and can be updated.
Before: it stayed LOGGED, so it was published and its UPDATE got 55000.
"""

import shutil
import subprocess
from pathlib import Path

from lib import HOLDFAST, SPARE_PORT, Hosts, ask, case, need, pg_bin, wait_for


def steps(db):
    db.setup("CREATE UNLOGGED TABLE cache AS SELECT 1 AS n", "CREATE PUBLICATION everything FOR ALL TABLES")
    db.stop()
    old, new, config = Path(db.nodes["db1"]["data_dir"]), db.shared / "new", db.dir / "conf" / "db1.toml"
    db.pg("pg_ctl", "start", "-D", old, "-l", "old.log", "-o", f"-p {SPARE_PORT} -c wal_level=logical -c listen_addresses= -k {db.shared}", programs=db.programs)
    db.pg("pg_ctl", "stop", "-D", old, programs=db.programs)
    db.pg("initdb", "-U", "postgres", "-E", "UTF8", "--locale=C.UTF-8", "--data-checksums", "--wal-segsize=1", "--no-sync", new)
    db.pg("pg_upgrade", "-U", "postgres", "-b", db.programs, "-B", pg_bin(), "-d", old, "-D", new, "-p", SPARE_PORT, "-P", SPARE_PORT + 1,
          "-o", "-c wal_level=logical", "-O", "-c wal_level=logical", "--no-sync")
    subprocess.run(["cp", *old.glob("p*.conf"), new], check=True)
    for entry in old.parent.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    shutil.move(new, old)
    config.write_text(config.read_text().replace(str(db.programs), str(pg_bin())))
    said = subprocess.run([HOLDFAST, "adopt", "--replace", "--config", config], capture_output=True, text=True)
    need(said.returncode == 0, said.stderr)
    Hosts(db).power_on("db1")
    wait_for(lambda: db.status().get("serving"), "no primary serves")
    session = db.server()
    got = [ask(session, sql) for sql in ("SELECT relpersistence::text FROM pg_class WHERE relname = 'cache'", "UPDATE cache SET n = n + 1 RETURNING n")]
    assert got == ["u", 2], f"the table's persistence and its UPDATE: {got}"


case(steps, replicas=0, settings={"wal_level": "logical"})
