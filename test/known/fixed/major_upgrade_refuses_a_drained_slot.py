"""A logical slot whose consumer has confirmed every change goes through `holdfast pg-upgrade` (major-upgrade.md).

Steps: pg_recvlogical streams a failover slot through a proxy, and confirms a row. Stop the consumer and the cluster, upgrade to the same release and start it.
Expected: the upgrade succeeds, and the slot is there.
Before: the stop had not saved the slot's position, so pg_upgrade said that it "has not consumed the WAL yet".
"""

import subprocess

from lib import case, need, need_version, pg_bin, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    server, output = db.server(), db.root / "changes"
    server.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)")  # a proxy's marker would be a change

    def slot(column):
        return value(server, f"SELECT {column} FROM pg_replication_slots WHERE slot_name = 'feed'")

    def drain():
        position = value(server, "SELECT pg_current_wal_lsn()")
        wait_for(lambda: slot(f"confirmed_flush_lsn >= '{position}'"), "the consumer did not catch up")

    def stream_a_row():
        """Says whether the server has had no other reason to save the slot since, as it has every 15 s."""
        command = [pg_bin() / "pg_recvlogical", "-d", db.proxies[0]["dsn"], "-S", "feed", "--start", "-s", "1", "-F", "1", "-f", output]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as consumer:
            try:
                drain()
                saved = slot("concat(restart_lsn, ' ', catalog_xmin)")
                db.setup("INSERT INTO t VALUES (1)")
                drain()
                need("INSERT" in output.read_text(), "the consumer did not get the row")
            finally:
                consumer.kill()
        wait_for(lambda: not slot("active"), "the slot stayed in use")
        return saved == slot("concat(restart_lsn, ' ', catalog_xmin)")

    any(stream_a_row() for _ in range(3))
    db.stop()

    result = db.holdfast("pg-upgrade", "--new-bin", pg_bin())
    reasons = [file.read_text().strip() for file in db.dir.glob("db1/**/invalid_logical_slots.txt")]
    need(result.returncode == 0 or reasons, result.stderr[-400:])
    assert result.returncode == 0, f"the consumer had confirmed everything, and the upgrade failed: {reasons[0]}"
    db._start()
    slots = db.once("SELECT array_agg(slot_name::text) FROM pg_replication_slots WHERE slot_type = 'logical'")
    assert slots == ["feed"], f"the new cluster has the logical slots {slots}"


case(steps, replicas=0, before=lambda: need_version(17), settings={"wal_level": "logical"})
