"""A subscription loses no row in a failover, also if its worker was cancelled just before (P1).

Steps: subscribe to a table on a plain server. Stall the cluster's replication and publish row 2. Cancel
the apply worker as soon as it waits for the standbys, and let it report. Fail over, and publish row 3.
Expected: rows 1, 2 and 3 arrive.
Before: 1 and 3. The worker confirms row 2 to the publisher, though no standby has it. After 40 ms the cancel is harmless.
"""

import os

from lib import PATIENCE, ask, background, case, dial, failed, need, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
CANCEL = f"""SET statement_timeout = '{PATIENCE}s'; DO $$ BEGIN LOOP
  PERFORM pg_stat_clear_snapshot();
  PERFORM pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type LIKE 'logical%';
  EXIT WHEN found; END LOOP; END $$"""


def steps(db):
    def rows():
        return db.once("SELECT coalesce(array_agg(n ORDER BY n), '{}') FROM t")

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        source = " ".join(f"{key}={text}" for key, text in login.items())
        db.setup(TABLE, f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (copy_data = off)")
        publisher.execute("INSERT INTO t VALUES (1)")
        wait_for(lambda: rows() == [1], "the subscription did not start")

        server = db.server()
        senders = db.stall_replication()
        cancelled = background(ask, server, "SELECT 1" if os.environ.get("CONTROL") else CANCEL)
        publisher.execute("SELECT pg_sleep(0.05); INSERT INTO t VALUES (2)")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        need(not failed(cancelled.result()), "the worker did not wait")
        within(2, lambda: ask(publisher, f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"))
        db.fail_over(senders)

        publisher.execute("INSERT INTO t VALUES (3)")
        need(within(20, lambda: rows() in ([1, 3], [1, 2, 3])), "the subscription did not go on")
        assert rows() == [1, 2, 3], f"rows 1, 2 and 3 were published, and the cluster has {rows()}"


case(steps)
