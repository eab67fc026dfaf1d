"""Every server keeps what the archive lacks, up to max_slot_wal_keep_size, and a new primary archives it (backups.md, Archiving).

Steps: on PostgreSQL 18, idle_replication_slot_timeout is set, and the archive fails from the start.
Expected: holdfast_archive keeps being used on every node, so that it never gets that idle.
Before: it was used only when the archive took a file. The timeout invalidated it, and the backlog went.
"""

from lib import case, need_version, value, wait_for, within

USED = "SELECT max(inactive_since) FROM pg_replication_slots WHERE slot_name = 'holdfast_archive'"


def steps(db):
    for node in db.nodes:
        server = db.server(node)
        wait_for(lambda: value(server, USED), f"{node} has no slot")
        for _ in range(4):
            last = value(server, "SELECT clock_timestamp()")
            assert within(30, lambda: (value(server, USED) or last) > last), f"the slot on {node} is left idle"


case(steps, before=lambda: need_version(18), settings={"archive_mode": "on", "archive_command": "false", "idle_replication_slot_timeout": "1h"})
