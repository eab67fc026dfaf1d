"""A subscription loses no row in a failover, also if its worker was terminated just before (P1).

Steps: subscribe to a table on a plain server. Stall the cluster's replication and publish row 2. Terminate
the apply worker while it waits for the standbys, and let its successor report. Fail over, and publish row 3.
Expected: rows 1, 2 and 3 arrive.
Today: 1 and 3. The next worker confirms row 2 to the publisher, though no standby has it.
"""

import os

from lib import ask, case, dial, need, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type LIKE 'logical%'"


def steps(db):
    def rows():
        return db.once("SELECT coalesce(array_agg(n ORDER BY n), '{}') FROM t")

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        source = " ".join(f"{key}={text}" for key, text in login.items())
        db.setup(TABLE, f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (copy_data = off)")
        publisher.execute("INSERT INTO t VALUES (1)")
        need(within(15, lambda: rows() == [1]), "the subscription did not start")

        server = db.server()
        senders = db.stall_replication()
        publisher.execute("INSERT INTO t VALUES (2)")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        need(within(2, lambda: ask(server, f"SELECT count(*) {WAITING}") == 1), "the worker did not wait")
        if not os.environ.get("CONTROL"):
            ask(server, f"SELECT pg_terminate_backend(pid) {WAITING}")
        within(2, lambda: ask(publisher, f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"))
        db.fail_over(senders)

        publisher.execute("INSERT INTO t VALUES (3)")
        need(within(20, lambda: rows() in ([1, 3], [1, 2, 3])), "the subscription did not go on")
        assert rows() == [1, 2, 3], f"rows 1, 2 and 3 were published, and the cluster has {rows()}"


case(steps)
