"""A trial of a backup takes no rows from the real cluster's subscription, even with that cluster's secret (backups.md, Restoring a backup).

Steps: a cluster that does not archive subscribes to a plain server. Back it up, pause its subscription, and found a trial on the backup,
with the same secret and other addresses. The publisher commits a row. Stop the trial, resume the subscription, and commit another.
Expected: the real cluster has both rows. With CONTROL=1 the trial has its own secret.
Before: the trial confirmed the first, and the real cluster silently went on without it.
"""

import os
import subprocess
import tomllib

from lib import HOLDFAST, SPARE_PORT, TRIAL, case, dial, pg_bin, value, wait_for, within


def steps(db):
    db.pg("initdb", "-N", "-U", "postgres", "publisher")
    with db.plain_server("publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute("CREATE TABLE t (n int); CREATE PUBLICATION p FOR TABLE t")
        db.setup("CREATE TABLE t (n int)",
                 f"CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={SPARE_PORT} user=postgres' PUBLICATION p WITH (copy_data = false)")
        db.base_backup()
        db.setup("ALTER SUBSCRIPTION s DISABLE")
        wait_for(lambda: value(publisher, "SELECT NOT active FROM pg_replication_slots"), "the subscription did not pause")
        publisher.execute("INSERT INTO t VALUES (1)")
        sent = value(publisher, "SELECT pg_current_wal_lsn()::text")
        secret = "f" * 64 if os.environ.get("CONTROL") else tomllib.loads((db.dir / "conf" / "db1.toml").read_text())["secret"]
        config = db.root / "trial.toml"
        config.write_text(TRIAL.format(secret=secret, root=db.root, data=db.shared / "backup", programs=pg_bin(),
                                       ports=range(SPARE_PORT + 2, SPARE_PORT + 6), mode="off", command='""'))
        with subprocess.Popen([HOLDFAST, "agent", "--config", config], stderr=subprocess.DEVNULL) as trial:
            try:
                wait_for(lambda: subprocess.run([HOLDFAST, "status", "--config", config], capture_output=True).returncode == 0, "the trial did not open")
                within(15, lambda: value(publisher, f"SELECT confirmed_flush_lsn >= '{sent}' FROM pg_replication_slots"))
            finally:
                trial.terminate()
        db.setup("ALTER SUBSCRIPTION s ENABLE")
        publisher.execute("INSERT INTO t VALUES (2)")
        wait_for(lambda: db.once("SELECT max(n) FROM t") == 2, "the subscription did not go on")
        assert db.once("SELECT count(*) FROM t") == 2, "the real cluster carries on without the row that the trial took"


case(steps)
