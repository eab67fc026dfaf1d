"""A database that pg_upgrade can upgrade, and whose rehearsal has succeeded, is upgraded by holdfast pg-upgrade.

Steps: on PG_BIN_OLD, an unlogged table with a row has a foreign key to an unlogged table that is empty. Rehearse, stop the
cluster, upgrade to PG_BIN, and start it. With CONTROL=1 the second table has a row too.
Expected: the upgrade succeeds. The row and the key are there, and both tables are unlogged.
Before: with the cluster stopped, pg_restore fails: "constraints on permanent tables may reference only permanent tables".
It does so at each try, and the operator has no such constraint to remove.
"""

import os
import re
import subprocess

from lib import HOLDFAST, PORT, case, need, pg_bin, pg_version, within

STATE = """SELECT concat_ws(' ', (SELECT count(*) FROM tasks), (SELECT count(*) FROM pg_constraint WHERE contype = 'f'),
    (SELECT string_agg(relpersistence::text, '') FROM pg_class WHERE relname IN ('tasks', 'workers')))"""


def reopen(db, more="", programs=None):
    """Stops the cluster, and starts it again with more lines in its configuration. Says whether it came up."""
    db.stop()
    config, listing = db.root / "settings.toml", db.dir / "cluster.json"
    config.write_text(config.read_text() + more)
    with (db.root / "up.log").open("w") as log:
        db.up = subprocess.Popen([HOLDFAST, "up", "--dir", db.dir, "--pg-bin", programs or db.programs, "--port", str(PORT),
                                  "--config", config, *db.flags[:2]], stdout=log, stderr=log)
    return within(90, lambda: listing.exists() or db.up.poll() is not None) and db.up.poll() is None and within(90, db.healthy)


def pg_upgrade(db, node, *flags):
    return subprocess.run([HOLDFAST, "pg-upgrade", "--new-bin", pg_bin(), "--config", db.dir / "conf" / f"{node}.toml", *flags],
                          text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def start_upgraded(db, primary):
    assert reopen(db, programs=pg_bin()), ("the upgrade succeeded, and its cluster does not start: "
                                           + (db.dir / "logs" / f"{primary}.log").read_text().strip().rpartition("\n")[2][-300:])


def two_releases():
    need(pg_version("PG_BIN_OLD") < pg_version(), "install two major releases, and put the older in PG_BIN_OLD")


def steps(db):
    db.setup("CREATE UNLOGGED TABLE workers (id int PRIMARY KEY)", "CREATE UNLOGGED TABLE tasks (id int, worker int REFERENCES workers)",
             "INSERT INTO tasks VALUES (1, NULL)")
    if os.environ.get("CONTROL"):
        db.setup("INSERT INTO workers VALUES (1)")
    primary, before = db.primary(), db.once(STATE)
    need(pg_upgrade(db, primary, "--rehearse").returncode == 0, "the rehearsal failed")
    db.stop()
    result = pg_upgrade(db, primary)
    logs = "".join(file.read_text() for file in (db.dir / primary).glob("*.upgrading/**/pg_upgrade_dump_*.log"))
    assert result.returncode == 0, f"the rehearsal succeeded, and the upgrade failed: {re.findall('ERROR: +(.*)', logs) or result.stdout[-200:]}"
    start_upgraded(db, primary)
    assert (after := db.once(STATE)) == before, f"it had {before}, and has {after}"


case(steps, replicas=0, programs="PG_BIN_OLD", before=two_releases)
