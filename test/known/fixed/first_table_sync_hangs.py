"""Under Patroni, a subscription's table catches up after a failover that falls at the end of its first copy.

Steps: subscribe through a relay that stalls the cluster's replication when it sees the table's slot being dropped on the publisher.
Kill the primary, and publish row 2 before another is promoted. The relay is slow to pass on a request for a slot's copy.
Expected: rows 1 and 2 arrive.
Before: the new primary's apply worker passes over row 2 and confirms it before the agent can replace the slot, so the table gets no more rows.
With CONTROL=1 row 2 is published once the table has caught up.
"""

import os
import signal
import socket
import threading
import time

from lib import SPARE_PORT, Patroni, ask, background, case, dial, need_patroni, relay, send_signal, value, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
SLOTS = "SELECT count(*) FROM pg_replication_slots"
FOLLOWED = "SELECT count(*) FROM pg_stat_replication WHERE application_name = current_setting('synchronous_standby_names')"


def steps(db):
    cluster, stalled, control = Patroni(db), threading.Event(), os.environ.get("CONTROL")
    primary, = cluster.having("primary")
    session = cluster.connect(primary)
    senders = value(session, "SELECT array_agg(pid) FROM pg_stat_replication")

    def look(data):
        if b"DROP_REPLICATION_SLOT" in data and not stalled.is_set() and ask(publisher, SLOTS) == 2:
            db.cleanup.callback(send_signal, signal.SIGCONT, senders)
            db.freeze(senders)
            stalled.set()
        if b"pg_copy_logical_replication_slot" in data:
            time.sleep(1)

    def answer(sql):
        return [cluster.once(sql, name) for name in cluster.having("primary")]

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical", "autovacuum = off") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; INSERT INTO t VALUES (1); CREATE PUBLICATION feed FOR TABLE t")
        background(relay, socket.create_server(("127.0.0.1", SPARE_PORT + 1)), look)
        session.execute(TABLE)
        session.execute(f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={SPARE_PORT + 1} user=postgres' PUBLICATION feed WITH (synchronous_commit = on)")
        wait_for(stalled.is_set, "the first copy did not end")
        wait_for(lambda: ask(publisher, SLOTS) == 1, "the slot was not dropped")
        patroni = cluster.hold(primary)
        send_signal(signal.SIGKILL, senders)  # which makes the server end its other processes
        db.pg("pg_ctl", "stop", "-D", primary, "-m", "immediate", programs=db.programs, check=False)
        db.thaw(patroni)
        if control:
            within(30, lambda: answer("SELECT srsubstate <> 'f' FROM pg_subscription_rel") == [True])
        publisher.execute("INSERT INTO t VALUES (2)")
        wait_for(lambda: set(cluster.having("primary")) - {primary}, "Patroni promoted nobody")
        wait_for(lambda: answer(FOLLOWED) == [1], "Patroni gave it no synchronous standby")  # which tries every 5 s
        arrived = within(15, lambda: answer("SELECT count(*) FROM t") == [2])
        assert arrived, f"after 15 s the table has {answer('SELECT count(*) FROM t')} of 2 rows"


case(steps, before=need_patroni, programs="PG_BIN_OLD")
