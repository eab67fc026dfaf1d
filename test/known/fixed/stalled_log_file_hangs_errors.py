"""A stalled disk under the primary's agent.dir hangs no client unreported.

Steps: give db1's agent.dir a disk of its own, make it the primary, and freeze that disk. Run a write that divides by zero.
Expected: within 20 s it gets an answer, or `holdfast check` fails. With CONTROL=1 the disk works.
Before: it hung until the failover, which comes after 30 s, and check said ok meanwhile. Work that logs nothing goes on.
Cause: server.log lies in agent.dir (internal/agent/engine/process.go), so a process that logs waits, and that disk is judged as one with tables is (internal/shared/cluster/stall.go).
"""

import os

from lib import background, case, isolate, own_agent_disk, shell, within

isolate("--mount")


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    own = own_agent_disk(db, primary="db1")
    if not os.environ.get("CONTROL"):
        db.cleanup.callback(shell, f"fsfreeze -u {own}")
        shell(f"fsfreeze -f {own}")
    answer = background(db.once, "INSERT INTO t VALUES (1 / (random() * 0)::int)")
    assert within(20, answer.done) or db.holdfast("check").returncode, "the statement has hung for 20 s, and check says ok"


case(steps)
