"""A subscription's table catches up after a failover that falls at the end of its first copy, also if the agent was away then.

Steps: subscribe through a relay that stalls replication when it sees the table's slot being dropped. Keep the copy waiting while the
publisher writes elsewhere. Stop the primary's agent and end its sessions, as a restart does. Let the copy finish, fail over, and publish row 2.
Expected: rows 1 and 2 arrive.
Before: nothing had noted how far the table was whole, so the new primary dared not replace its slot. With CONTROL=1 the agent stays.
"""

import os
import socket
import threading

from lib import SPARE_PORT, ask, background, case, dial, relay, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
SLOTS = "SELECT count(*) FROM pg_replication_slots"


def steps(db):
    db.setup(TABLE)
    primary, stalled = db.primary(), threading.Event()
    server, blocker, senders = db.server(), db.server(), db.processes(primary, "backend_type = 'walsender'")

    def look(data):
        if b"DROP_REPLICATION_SLOT" in data and not stalled.is_set() and ask(publisher, SLOTS) == 2:
            db.freeze(senders)
            stalled.set()

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical", "autovacuum = off") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; INSERT INTO t VALUES (1); CREATE PUBLICATION feed FOR TABLE t")
        background(relay, socket.create_server(("127.0.0.1", SPARE_PORT + 1)), look)
        blocker.execute("BEGIN; INSERT INTO t VALUES (1)")
        db.setup(f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={SPARE_PORT + 1} user=postgres' PUBLICATION feed")
        wait_for(lambda: ask(server, "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'"), "the copy did not begin")
        publisher.execute("CREATE TABLE other ()")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        wait_for(lambda: ask(publisher, f"{SLOTS} WHERE slot_name = 'feed' AND confirmed_flush_lsn >= '{position}'"), "nothing was confirmed")

        db.stalled, agent = db.status(), [] if os.environ.get("CONTROL") else [db.nodes[primary]["agent_pid"]]
        with db.no_election():
            db.freeze(agent)
            if agent:
                server.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'holdfast turnstile'")
            blocker.execute("ROLLBACK")
            wait_for(lambda: stalled.is_set() and ask(publisher, SLOTS) == 1, "the first copy did not end")
        db.fail_over(senders)
        db.thaw(agent)

        publisher.execute("INSERT INTO t VALUES (2)")
        arrived = within(10, lambda: db.once("SELECT count(*) FROM t") == 2)
        assert arrived, f"after 10 s the table has {db.once('SELECT count(*) FROM t')} of 2 rows"


case(steps)
