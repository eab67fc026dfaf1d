"""A busy table whose worker ends just after it has dropped its slot becomes equal to the publisher's, and keeps its own rows.

Steps: subscribe to a table of 200,000 rows, in which a writer inserts, updates and deletes. Stop the primary's agent. A relay terminates the
table's worker as it drops its slot. Let the subscription pass over more changes, fail over, and stop the writer once the table is ready.
Expected: both have the same rows, beside one that only the subscriber has, and no slot is left over.
Before: the table got no more rows.
"""

import itertools
import socket
import threading
import time

from lib import PATIENCE, SPARE_PORT, ask, background, case, dial, relay, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY, v int)"
SLOTS = "SELECT count(*) FROM pg_replication_slots"
# It waits for the exit. A worker that finds the signal and the publisher's reply together commits first, and its table is then whole.
END_WORKER = f"SELECT pg_terminate_backend(pid, {PATIENCE * 1000}) FROM pg_stat_subscription WHERE relid IS NOT NULL"
ROWS = "SELECT md5(string_agg(t::text, '' ORDER BY n)) FROM t WHERE n > 0"


def steps(db):
    db.setup(TABLE, "INSERT INTO t VALUES (0, 0)")
    server, agent, dropped, enough = db.server(), [db.nodes[db.primary()]["agent_pid"]], threading.Event(), threading.Event()

    def look(data):
        if b"DROP_REPLICATION_SLOT" in data and not dropped.is_set():
            db.freeze(agent)
            server.execute(END_WORKER)
            dropped.set()

    def write(session):
        for i in itertools.takewhile(lambda _: not enough.wait(0.01), itertools.count(200001)):
            session.execute(f"INSERT INTO t VALUES ({i}, 0); UPDATE t SET v = {i} WHERE n = {i - 100000}; DELETE FROM t WHERE n IN ({i - 200000}, {i - 20})")

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; INSERT INTO t SELECT generate_series(1, 200000), 0; CREATE PUBLICATION feed FOR TABLE t")
        background(relay, socket.create_server(("127.0.0.1", SPARE_PORT + 1)), look)
        writer = background(write, dial(**login))
        db.stalled, senders = db.status(), db.processes(db.primary(), "backend_type = 'walsender'")
        db.setup(f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={SPARE_PORT + 1} user=postgres' PUBLICATION feed")
        wait_for(lambda: dropped.is_set() and ask(publisher, SLOTS) == 1, "the first copy did not end")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        wait_for(lambda: ask(publisher, f"{SLOTS} WHERE confirmed_flush_lsn > '{position}'"), "nothing was passed over")
        db.fail_over(senders)
        db.thaw(agent)

        began = time.monotonic()
        assert within(30, lambda: db.once("SELECT srsubstate FROM pg_subscription_rel") == "r"), "the table does not become ready"
        print(f"ready {time.monotonic() - began:.1f} s after the failover")
        enough.set()
        writer.result()
        assert within(15, lambda: db.once(ROWS) == ask(publisher, ROWS)), "the table differs from the publisher's"
        assert db.once("SELECT count(*) FROM t WHERE n = 0") == 1, "the subscriber's own row is gone"
        assert ask(publisher, SLOTS) == 1, "a slot is left over"


case(steps)
