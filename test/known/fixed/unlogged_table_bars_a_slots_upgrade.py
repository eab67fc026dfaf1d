"""A logical slot goes through `holdfast pg-upgrade` also if its database has an unlogged table (docs/major-upgrade.md).

Versions: from 17 or later. It goes to the same release, which pg_upgrade checks alike
Steps: make an unlogged table with a row, and then a logical slot. Write nothing more. Stop the cluster and upgrade it. With CONTROL=1 the table is logged.
Expected: the upgrade succeeds, as after a plain server's stop.
Before: it fails, since the slot "has not consumed the WAL yet". Every later attempt fails alike, whatever the consumer has read.
"""

import os

from lib import case, need, need_version, pg_bin


def steps(db):
    db.setup(f"CREATE {'' if os.environ.get('CONTROL') else 'UNLOGGED'} TABLE cache AS SELECT 1 AS n")
    db.server().execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)")  # a proxy's marker would be a change
    db.stop()
    result = db.holdfast("pg-upgrade", "--new-bin", pg_bin())
    reasons = [file.read_text().strip() for file in db.dir.glob("db1/**/invalid_logical_slots.txt")]
    need(result.returncode == 0 or reasons, result.stderr[-400:])
    assert result.returncode == 0, f"nothing was written after the slot was made, and the upgrade failed: {reasons[0]}"


case(steps, replicas=0, before=lambda: need_version(17), settings={"wal_level": "logical"})
