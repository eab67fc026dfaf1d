"""What holdfast pg-upgrade has called upgraded can be started.

Steps: on PG_BIN_OLD, fill an unlogged table of about 280 MB. Rehearse, stop the cluster, upgrade to PG_BIN, and start it.
One node will do. It archives, so the new cluster recovers once more, to skip the old one's timelines.
With CONTROL=1 the table is small.
Expected: the new cluster serves the rows.
Before: the rehearsal and the upgrade succeed. Then the primary's agent only logs "the unlogged table or sequence in base/... would
be emptied", and the cluster stays down until an operator runs PostgreSQL by hand, or undoes the upgrade on each node.
"""

import os
import subprocess

from lib import HOLDFAST, PORT, case, need, pg_bin, pg_version, within

STATE = "SELECT count(*) || ' ' || (SELECT relpersistence::text FROM pg_class WHERE relname = 'staging') FROM staging"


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
    rows = 10 if os.environ.get("CONTROL") else 36000  # each has a page
    db.setup("CREATE UNLOGGED TABLE staging (id int, filler text) WITH (fillfactor = 10)",
             f"INSERT INTO staging SELECT i, repeat('x', 900) FROM generate_series(1, {rows}) i")
    primary, before = db.primary(), db.once(STATE)
    result = pg_upgrade(db, primary, "--rehearse")
    assert result.returncode == 0, result.stdout[-400:]
    db.stop()
    result = pg_upgrade(db, primary)
    assert result.returncode == 0, result.stdout[-400:]
    start_upgraded(db, primary)
    assert (after := db.once(STATE)) == before, f"it had {before}, and has {after}"


case(steps, replicas=0, programs="PG_BIN_OLD", before=two_releases, settings={"archive_mode": "on", "archive_command": "cp %p {shared}/%f"})
