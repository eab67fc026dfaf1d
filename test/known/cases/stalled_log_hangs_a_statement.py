"""A statement waits at most 10 s, also while the disk under the primary's agent.dir is stalled (P7).

Steps: give db1's agent.dir a disk of its own, make it the primary, and freeze that disk. Run a write that divides by zero. With CONTROL=1 the disk works.
Expected: it is answered within 15 s.
Today: it hangs until the failover, 30 s later.
Cause: server.log lies in agent.dir, and that disk is given as long as one with tables (internal/shared/cluster/stall.go).
"""

import os

from lib import background, case, isolate, own_agent_disk, shell, within


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    own = own_agent_disk(db, primary="db1")
    if not os.environ.get("CONTROL"):
        db.cleanup.callback(shell, f"fsfreeze -u {own}")
        shell(f"fsfreeze -f {own}")
    assert within(15, background(db.once, "INSERT INTO t VALUES (1 / (random() * 0)::int)").done), "the statement has hung for 15 s"


isolate("--mount")
case(steps)
