"""Under Patroni, a subscription's worker that is cancelled confirms no commit that the standbys lack (P1).

Steps: subscribe to a table on a plain server, and let the agent see its worker: patroni_unshielded_worker is about the time before.
Stall the cluster's replication and publish row 2. Cancel the apply
worker as soon as it waits for the standbys.
Expected: the publisher keeps row 2, which a failover would lose.
Before: the worker confirmed it. Patroni starts the server, so it has no gate on its log. With CONTROL=1 there is no cancel.
"""

import os
import signal

from lib import PATIENCE, Patroni, ask, background, case, dial, failed, need, need_patroni, send_signal, value, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
CANCEL = f"""SET statement_timeout = '{PATIENCE}s'; DO $$ BEGIN LOOP
  PERFORM pg_stat_clear_snapshot();
  PERFORM pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type LIKE 'logical%';
  EXIT WHEN found; END LOOP; END $$"""


def blocks_cancels(pid):
    with open(f"/proc/{pid}/status") as status:
        return int(status.read().partition("SigBlk:")[2].split()[0], 16) & 1 << signal.SIGINT - 1


def steps(db):
    cluster = Patroni(db)
    session = cluster.connect(*cluster.having("primary"))
    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        source = " ".join(f"{key}={text}" for key, text in login.items())
        session.execute(TABLE)
        session.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (copy_data = off, synchronous_commit = on)")
        publisher.execute("INSERT INTO t VALUES (1)")
        wait_for(lambda: ask(session, "SELECT count(*) FROM t") == 1, "the subscription did not start")
        within(PATIENCE, lambda: blocks_cancels(value(session, "SELECT pid FROM pg_stat_subscription")))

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
