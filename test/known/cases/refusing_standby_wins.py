"""An acknowledged ALTER SYSTEM survives a failover, also if one standby refuses its value.

Steps: restart one standby's server with a smaller stack, and set a max_stack_depth that only the others accept. Stall the
other standby, and commit. Lose the primary, and stop both WAL senders through which the other tries to fetch that commit.
Expected: the new primary has the value.
Today: the standby that refuses it has the longest log and wins, and the value is gone. With CONTROL=1 only the first sender stops.
"""

import contextlib
import os
import re
import resource
import threading
from pathlib import Path

from lib import ask, background, case, failed, need, within

STORED = "SELECT count(*) FROM pg_file_settings WHERE name = 'max_stack_depth'"


def steps(db):
    primary, (refuser, heir) = db.primary(), db.standbys()
    resource.prlimit(db.nodes[refuser]["agent_pid"], resource.RLIMIT_STACK, (4 << 20, 4 << 20))
    db.crash(refuser)
    need(within(5, lambda: not db.healthy()) and within(30, db.healthy), "the standby did not come back")
    need(not failed(db.once("ALTER SYSTEM SET max_stack_depth = '5MB'")), "the value was not acknowledged")
    need(within(10, lambda: "refuses" in str(db.status())), "the standby took the value")

    db.stalled, over = db.status(), threading.Event()
    senders = db.processes(primary, f"application_name LIKE '{heir}@%'")
    db.freeze(senders)
    db.setup("CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)")

    def stop_fetcher(postmaster):
        stopped = []
        while not over.wait(0.001) and len(stopped) < (1 if os.environ.get("CONTROL") else 2):
            for pid in Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split():
                with contextlib.suppress(OSError):  # it may have ended
                    if pid not in stopped and re.search("walsender.*(START_REPLICATION|streaming)", Path(f"/proc/{pid}/cmdline").read_text()):
                        stopped.append(pid)
                        db.freeze([int(pid)])

    stopping = background(stop_fetcher, db.postmaster(refuser))
    db.freeze([db.nodes[primary]["agent_pid"]])  # or else its server would come back, and win
    db.fail_over(senders)
    over.set()
    stopping.result()
    assert ask(db.server(), STORED) == 1, "the new primary lacks the acknowledged value"


case(steps)
