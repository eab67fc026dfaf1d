"""An upgrade and its rehearsal name the slots that would be lost. The result keeps its group access and its statistics (major-upgrade.md).

Steps: a cluster on PostgreSQL 15 has a logical and a physical slot. Rehearse on a standby. Stop, let the group read the primary's files, and upgrade, first accepting only one slot.
Expected: each is refused until both are accepted. The group can read the new files, and the advice leaves the kept statistics alone.
Before: the rehearsal named neither, the new directories were 0700, and the advice gave every table the coarsest statistics first.
"""

import stat
import subprocess
from pathlib import Path

from lib import HOLDFAST, case, pg_bin


def steps(db):
    def upgrade(node, *flags):
        return subprocess.run([HOLDFAST, "pg-upgrade", "--config", db.dir / "conf" / f"{node}.toml", "--new-bin", pg_bin(), *flags], capture_output=True, text=True)

    db.setup("SELECT pg_create_logical_replication_slot('orders_feed', 'test_decoding')", "SELECT pg_create_physical_replication_slot('barman')")
    primary, standby = db.primary(), db.standbys()[0]
    result = upgrade(standby, "--rehearse")
    assert result.returncode and "orders_feed" in result.stderr and "barman" in result.stderr, f"the rehearsal says {result.stderr}"
    db.stop()
    data = Path(db.nodes[primary]["data_dir"])
    subprocess.run(["chmod", "-Rf", "g+rX", data])
    result = upgrade(primary, "--accept", "orders_feed")
    assert result.returncode and '--accept "barman"' in result.stderr, f"the upgrade says {result.stderr}"

    result = upgrade(primary, "--accept", "orders_feed", "--accept", "barman")
    assert result.returncode == 0, result.stderr
    closed = [str(path) for path in (data, *data.glob("base/*"), *data.glob("global/*")) if not path.stat().st_mode & stat.S_IRGRP]
    assert not closed, f"the group can no longer read {closed[:3]}"
    assert "--analyze-in-stages --missing-stats-only" in result.stdout, result.stdout


case(steps, programs="PG_BIN_OLD", settings={"wal_level": "logical"})
