"""Under Patroni, a subscription's worker that is cancelled confirms no commit that the standbys lack, also before the agent has seen it (P1).

Steps: pause the primary's agent, which stands for its restart or for a subscription's first 0.1 s. Subscribe to a table on a plain server.
Stall the cluster's replication and publish row 2. Cancel the apply worker as soon as it waits for the standbys.
Expected: the publisher keeps row 2, which a failover would lose. With CONTROL=1 there is no cancel.
Today: the worker confirms it.
Cause: only the agent can keep a cancel from ending that wait, by blocking the signal in the worker's process.
"""

import os
import signal

from lib import Patroni, ask, background, case, dial, failed, need, need_patroni, send_signal, value, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
CANCEL = """SET statement_timeout = '2s'; DO $$ BEGIN LOOP
  PERFORM pg_stat_clear_snapshot();
  PERFORM pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type LIKE 'logical%';
  EXIT WHEN found; END LOOP; END $$"""


def steps(db):
    cluster = Patroni(db)
    session = cluster.connect(*cluster.having("primary"))
    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        source = " ".join(f"{key}={text}" for key, text in login.items())
        session.execute(TABLE)
        db.freeze([cluster.agents[name].pid for name in cluster.having("primary")])
        session.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (copy_data = off, synchronous_commit = on)")
        publisher.execute("INSERT INTO t VALUES (1)")
        need(within(15, lambda: ask(session, "SELECT count(*) FROM t") == 1), "the subscription did not start")

        senders = value(session, "SELECT array_agg(pid) FROM pg_stat_replication")
        db.cleanup.callback(send_signal, signal.SIGCONT, senders)
        db.freeze(senders)
        cancelled = background(ask, session, "SELECT 1" if os.environ.get("CONTROL") else CANCEL)
        publisher.execute("SELECT pg_sleep(0.05); INSERT INTO t VALUES (2)")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        need(not failed(cancelled.result()), "the worker did not wait")
        confirmed = within(12, lambda: ask(publisher, f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"))
        assert not confirmed, "the publisher has been told that a row is safe which no standby has"


case(steps, before=need_patroni, programs="PG_BIN_OLD")
