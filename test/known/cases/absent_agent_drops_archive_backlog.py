"""Every server keeps what the archive lacks, up to max_slot_wal_keep_size (operations.md, Archiving).

Steps: on PostgreSQL 18, the archive fails from the start. A standby's agent is frozen for longer than idle_replication_slot_timeout,
and its server makes restartpoints.
Expected: its slot holdfast_archive stays valid.
Today: the server invalidates it.
"""

from lib import case, need_version, value, wait_for, within

SLOT = "FROM pg_replication_slots WHERE slot_name = 'holdfast_archive'"


def steps(db):
    node = db.standbys()[0]
    primary, standby = db.server(), db.server(node)
    wait_for(lambda: value(standby, f"SELECT restart_lsn {SLOT}"), "the standby has no slot")
    db.freeze([db.nodes[node]["agent_pid"]])

    def invalidated():
        for server in primary, standby:
            server.execute("CHECKPOINT")
        return value(standby, f"SELECT invalidation_reason {SLOT}")

    assert not within(15, invalidated, pause=1), f"the slot was invalidated for {invalidated()}"


case(steps, before=lambda: need_version(18), settings={"archive_mode": "on", "archive_command": "false", "idle_replication_slot_timeout": "3s"})
