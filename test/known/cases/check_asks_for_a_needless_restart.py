"""`holdfast check` says that a setting waits for a restart only if a restart would change it.

Steps: start a cluster with max_replication_slots in agent.settings, reload, and run the check. With CONTROL=1 it has another setting.
Expected: no warning of a restart.
Today: each node's max_replication_slots "waits for a restart", however often it is restarted.
Cause: the agent gives the server a larger value on its command line (makeRoomForSlots, internal/agent/postgres/slots.go),
and a reload compares that with the file's.
"""

import os

from lib import case, need, within


def steps(db):
    def warnings():
        result = db.holdfast("check")
        need(result.returncode == 0, result.stdout + result.stderr)
        return [line for line in result.stdout.splitlines() if "waits for a restart" in line]

    db.setup("SELECT pg_reload_conf()")
    assert not within(2, warnings), f"a cluster that has just started: {warnings()}"


case(steps, settings={"max_files_per_process" if os.environ.get("CONTROL") else "max_replication_slots": "100"})
