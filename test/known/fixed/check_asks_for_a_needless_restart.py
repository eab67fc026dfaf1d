"""`holdfast check` says that a setting waits for a restart only if a restart would change it.

Steps: start a cluster with max_replication_slots in agent.settings, reload, and run the check. Then change that setting by ALTER SYSTEM.
Expected: no warning of a restart, and then one.
Before the fix: each node's max_replication_slots waited for a restart, however often it was restarted.
Versions: 15 and 18
"""

from lib import case, need, within


def steps(db):
    def warnings():
        result = db.holdfast("check")
        need(result.returncode == 0, result.stdout + result.stderr)
        return [line for line in result.stdout.splitlines() if "waits for a restart" in line]

    db.setup("SELECT pg_reload_conf()")
    assert not within(2, warnings), f"a cluster that has just started: {warnings()}"
    db.setup("ALTER SYSTEM SET max_replication_slots = 101", "SELECT pg_reload_conf()")
    assert within(30, lambda: any("max_replication_slots" in line for line in warnings())), "a new value is not reported"


case(steps, settings={"max_replication_slots": "100"})
