"""Every server keeps what the archive lacks, up to max_slot_wal_keep_size (backups.md, Archiving).

Steps: on PostgreSQL 18, the archive fails from the start. A standby's agent is frozen for longer than idle_replication_slot_timeout,
and its server makes restartpoints.
Expected: its slot holdfast_archive stays valid.
Before: the server invalidated it, since only the agent kept it in use.
"""

from lib import case, need_version, value, wait_for, within

SLOT = "FROM pg_replication_slots WHERE slot_name = 'holdfast_archive'"
USERS = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'holdfast archive slot' AND state = 'active'"


def steps(db):
    node = db.standbys()[0]
    primary, standby = db.server(), db.server(node)
    wait_for(lambda: value(standby, f"SELECT restart_lsn {SLOT}"), "the standby has no slot")
    within(30, lambda: value(standby, USERS))
    agent = [db.nodes[node]["agent_pid"]]
    db.freeze(agent)

    def invalidated():
        for server in primary, standby:
            server.execute("CHECKPOINT")
        return value(standby, f"SELECT invalidation_reason {SLOT}")

    assert not within(15, invalidated, pause=1), f"the slot was invalidated for {invalidated()}"

    db.thaw(agent)
    db.setup("ALTER SYSTEM SET idle_replication_slot_timeout = 0", "SELECT pg_reload_conf()")
    assert within(60, lambda: value(primary, USERS) == value(standby, USERS) == 0), "a backend goes on using the slot without a timeout"


case(steps, before=lambda: need_version(18), settings={"archive_mode": "on", "archive_command": "false", "idle_replication_slot_timeout": "3s"})
