"""A trial of a backup does not spoil the real cluster's restores, even on that one's host and addresses.

Steps: take a base backup, and stop the cluster. Found a trial on the backup, with the same secret, addresses and archive, and stop it.
Start the real cluster, commit 20 rows, and let it archive them. Restore the backup. With CONTROL=1 the trial has its own secret.
Expected: the restore has the 20 rows, or `holdfast check` reports the archive.
Before: the restore followed the trial, and succeeded without them.
Versions: 15 and 18
"""

import json
import os
import subprocess
import tomllib

from lib import ARCHIVE, HOLDFAST, TRIAL, Hosts, case, pg_bin, value, wait_for


def try_in_place(db, data):
    real, config, log = tomllib.loads((db.dir / "conf/db1.toml").read_text()), db.root / "trial.toml", db.root / "trial.log"
    ports = [real["node"][0][key].rpartition(":")[2] for key in ("sql", "agent", "etcd_peer", "etcd_client")]
    config.write_text(TRIAL.format(secret="f" * 64 if os.environ.get("CONTROL") else real["secret"], root=db.root, data=data, programs=pg_bin(),
                                   ports=ports, mode="on", command=json.dumps(ARCHIVE.format(shared=db.shared))))

    def decided():
        return "would spoil" in log.read_text() or len(list(db.shared.glob("*.history"))) > histories

    histories = len(list(db.shared.glob("*.history")))
    with log.open("w") as output, subprocess.Popen([HOLDFAST, "agent", "--config", config], stdout=output, stderr=output) as agent:
        try:
            wait_for(decided, "the trial neither archived nor was refused")
        finally:
            agent.terminate()


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    wait_for(lambda: os.path.exists(db.nodes["db1"]["data_dir"] + "/holdfast.archived.by"), "the agent does not look after the archive")
    db.base_backup()
    db.stop()
    data = db.shared / "trial"
    subprocess.run(["cp", "-a", db.shared / "backup", data], check=True)
    (data / "recovery.signal").touch()
    with (data / "postgresql.auto.conf").open("a") as settings:
        settings.write(f"restore_command = 'cp {db.shared}/%f %p'\n")
    try_in_place(db, data)

    Hosts(db).power_on(*db.nodes)
    wait_for(lambda: db.healthy() and db.status().get("serving"), "the cluster did not start again")
    db.server().execute("INSERT INTO t SELECT generate_series(1, 20)")
    last = value(db.server(), "SELECT pg_walfile_name(pg_switch_wal() - 1)")
    wait_for((db.shared / last).exists, "the log was not archived")
    rows = db.restore("SELECT count(*) FROM t")
    assert rows == 20 or db.check_rejects("archive"), f"the real cluster's restore has {rows} of 20 archived rows"


case(steps, replicas=0, settings={"archive_mode": "on", "archive_command": ARCHIVE})
