"""A subscription that is made on a direct connection loses no row in a failover (P1).

Steps: freeze the primary's agent, as the loss of its host would a moment later. Subscribe straight on the server, to a table on a plain one.
Stall the cluster's replication, publish row 1 and let the worker report. Kill the primary, and publish row 2.
Expected: rows 1 and 2 arrive.
Before: only 2. The agent has yet to raise the subscription's synchronous_commit, so the worker confirms row 1 though no standby has it.
With CONTROL=1 the statement gives that option itself.
"""

import os
import signal

from lib import PATIENCE, ask, case, dial, need, send_signal, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"


def steps(db):
    def rows():
        return db.once("SELECT coalesce(array_agg(n ORDER BY n), '{}') FROM t")

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        publisher.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        db.setup(TABLE)
        source = " ".join(f"{key}={text}" for key, text in login.items())
        option = ", synchronous_commit = on" if os.environ.get("CONTROL") else ""
        primary = db.primary()
        server, senders = db.server(options=f"-c statement_timeout={PATIENCE}s"), db.processes(primary, "backend_type = 'walsender'")

        with db.no_election():
            db.freeze([db.nodes[primary]["agent_pid"]])
            server.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (copy_data = off, create_slot = off{option})")
            db.freeze(senders)
        publisher.execute("INSERT INTO t VALUES (1)")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        within(5, lambda: ask(publisher, f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"))
        orphans = db.processes(primary)
        db.crash(primary)
        send_signal(signal.SIGKILL, orphans)

        publisher.execute("INSERT INTO t VALUES (2)")
        need(within(40, lambda: rows() in ([2], [1, 2])), "the subscription did not go on")
        assert rows() == [1, 2], f"rows 1 and 2 were published, and the cluster has {rows()}"


case(steps)
