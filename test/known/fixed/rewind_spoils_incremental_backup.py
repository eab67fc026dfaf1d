"""A backup from any node restores every acknowledged commit, also an incremental one from a node that has been rewound (backups.md).

Steps: with summarize_wal on, take a full backup. Delete the last half of a table through a proxy. While replication stalls, VACUUM cuts the table's
empty end and a checkpoint runs, and the primary crashes. Once it is back as a standby, switch over to it, and take an incremental backup. Combine and start it.
Expected: the restore has the cluster's rows, or the backup is refused. With CONTROL=1 there is no VACUUM.
Before the fix: every tool succeeds, and the deleted rows are back in the restore.
"""

import os

from lib import case, dial, need, need_version, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (id int, pad text) WITH (autovacuum_enabled = off)", "INSERT INTO t SELECT g, repeat('x', 100) FROM generate_series(1, 20000) g")
    db.base_backup()
    old = db.primary()
    db.setup("DELETE FROM t WHERE id > 10000")
    direct = db.server(options="-c synchronous_commit=local")  # as autovacuum has it
    xid = db.once("SELECT pg_current_xact_id()::text::int")
    wait_for(lambda: value(direct, f"SELECT coalesce(min(xmin::text::int) >= {xid}, true) FROM pg_replication_slots"), "the standbys hold VACUUM back")
    wait_for(db.could_switch_over, "a standby cannot be promoted")
    with db.no_election():
        stalled = db.stall_replication()
        if not os.environ.get("CONTROL"):
            direct.execute("VACUUM t")
        end = value(direct, "SELECT pg_logical_emit_message(false, 'case', '')")
        direct.execute("CHECKPOINT")
        wait_for(lambda: value(direct, f"SELECT max(end_lsn) >= '{end}' FROM pg_available_wal_summaries()"), "no summary was written")
    db.fail_over(stalled)
    wait_for(db.could_switch_over, "the old primary did not come back")
    need(db.primary() != old and db.holdfast("switchover", "--to", old).returncode == 0, "there was no switchover")
    rows = db.once("SELECT count(*) FROM t")
    taken = db.pg("pg_basebackup", "-d", db.nodes[old]["dsn"], "-D", "increment", "-c", "fast", "--no-sync", "-i", "backup/backup_manifest", check=False)
    print(taken.stdout)
    if taken.returncode == 0:
        db.pg("pg_combinebackup", "--no-sync", "-o", "restored", "backup", "increment")
        with db.plain_server(db.shared / "restored") as login, dial(**login, dbname="app") as restored:
            got = value(restored, "SELECT count(*) FROM t")
        assert got == rows, f"the cluster has {rows} rows, and its restored backup has {got}"


case(steps, before=lambda: need_version(17), settings={"summarize_wal": "on"})
