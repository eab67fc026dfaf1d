"""SIGUSR2 to the primary's agent costs a short pause, also for a session whose password has changed.

Steps: log in, and change the role's password. Switch over, so that the session needs a new backend.
Make a temporary table. Send the primary's agent SIGUSR2, and read the table.
With CONTROL=1 the password stays.
Expected: the row is there. No server has stopped.
Today: FATAL 08006, "session state was lost". A repeatable read transaction gets 40001.
Cause: the agent relays such a session's connection itself (login.Warden.ServeDoor), and the relay
ends when the agent starts its binary again.
"""

import os
import signal
import time

from lib import ask, case, need, within


def steps(db):
    session = db.connect(**db.role("clerk"))
    if not os.environ.get("CONTROL"):
        db.setup("ALTER ROLE clerk PASSWORD 'rotated'")
    need(db.holdfast("switchover").returncode == 0 and within(30, db.healthy), "the switchover failed")
    session.execute("CREATE TEMP TABLE work AS SELECT 1")
    before = db.status()
    os.kill(db.nodes[before["primary"]]["agent_pid"], signal.SIGUSR2)
    time.sleep(3)
    rows = ask(session, "SELECT count(*) FROM work")
    need(db.status().get("epoch") == before["epoch"], "the agent's restart turned into a failover")
    assert rows == 1, f"after the agent's restart the session got {rows}"


case(steps)
