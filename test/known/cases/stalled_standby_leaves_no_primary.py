"""Three nodes replace a crashed server, also while the disk under a standby's agent.dir is stalled.

Steps: give db1's agent.dir a disk of its own, make db2 the primary, and freeze that disk. Kill db2's postmaster. With CONTROL=1 the disk works.
Expected: a write succeeds within 15 s.
Today: there is no primary until the disk thaws.
Cause: probably db1 cannot store a vote, and the restarted db2 does not count in its place.
"""

import os

from lib import case, isolate, own_agent_disk, shell, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    own = own_agent_disk(db, primary="db2")
    wait_for(db.could_switch_over, "the standbys are not ready")
    if not os.environ.get("CONTROL"):
        db.cleanup.callback(shell, f"fsfreeze -u {own}")
        shell(f"fsfreeze -f {own}")
    db.crash("db2")
    error = db.writes_within(15, "INSERT INTO t VALUES (1)")
    assert error is None, f"15 s after the crash a write got {error}"


isolate("--mount")
case(steps)
