"""Rows that a subscription's first copy has committed, and clients have read, survive a failover (P1, P7).

Steps: as in busy_table_misses_changes, but the publication has publish = 'insert' (an archive), and the subscriber's table has a serial
column of its own. After the first copy a client reads row 150000, and commits a note that refers to row 160000 by a foreign key on that column.
The publisher purges row 150000. Fail over. With CONTROL=1 the table's worker is not terminated.
Expected: row 150000 stays, and the note still has its row. A table that stays stuck with a warning is right too.
Before: the row is gone from both servers, and the foreign key dangles, since every row has a new local id.
Cause: undoCopy deletes the first copy as if a second would bring the same rows. It looks neither at pubdelete nor at the subscriber's own columns.
"""

import itertools
import os
import socket
import threading
import time

from lib import PATIENCE, SPARE_PORT, ask, background, case, dial, need, relay, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY, v int)"
SLOTS = "SELECT count(*) FROM pg_replication_slots"
# It waits for the exit. A worker that finds the signal and the publisher's reply together commits first, and its table is then whole.
END_WORKER = f"SELECT pg_terminate_backend(pid, {PATIENCE * 1000}) FROM pg_stat_subscription WHERE relid IS NOT NULL"


def steps(db):
    db.setup(TABLE, "ALTER TABLE t ADD own serial UNIQUE", "CREATE TABLE notes (own int REFERENCES t (own))")
    server, agent, dropped, enough = db.server(), [db.nodes[db.primary()]["agent_pid"]], threading.Event(), threading.Event()

    seen = []

    def look(data):
        if b"DROP_REPLICATION_SLOT" in data and not dropped.is_set():
            seen.append(db.once("INSERT INTO notes SELECT own FROM t WHERE n = 160000 RETURNING (SELECT n FROM t WHERE n = 150000)"))
            if not os.environ.get("CONTROL"):
                db.freeze(agent)
                server.execute(END_WORKER)
            dropped.set()

    def write(session):
        for i in itertools.takewhile(lambda _: not enough.wait(0.01), itertools.count(200001)):
            session.execute(f"INSERT INTO t VALUES ({i}, 0); UPDATE t SET v = {i} WHERE n = {i - 100000}; DELETE FROM t WHERE n IN ({i - 200000}, {i - 20})")

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; INSERT INTO t SELECT generate_series(1, 200000), 0; CREATE PUBLICATION feed FOR TABLE t WITH (publish = 'insert')")
        background(relay, socket.create_server(("127.0.0.1", SPARE_PORT + 1)), look)
        writer = background(write, dial(**login))
        db.stalled, senders = db.status(), db.processes(db.primary(), "backend_type = 'walsender'")
        db.setup(f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={SPARE_PORT + 1} user=postgres' PUBLICATION feed")
        wait_for(lambda: dropped.is_set() and ask(publisher, SLOTS) == 1, "the first copy did not end")
        need(seen == [150000], f"the first copy was not shown: {seen}")
        publisher.execute("DELETE FROM t WHERE n = 150000")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        wait_for(lambda: ask(publisher, f"{SLOTS} WHERE confirmed_flush_lsn > '{position}'"), "nothing was passed over")
        db.fail_over(senders)
        db.thaw(agent)

        began = time.monotonic()
        within(30, lambda: db.once("SELECT srsubstate FROM pg_subscription_rel") == "r")
        print(f"ready {time.monotonic() - began:.1f} s after the failover")
        enough.set()
        writer.result()
        kept = db.once("SELECT count(*) FROM t WHERE n = 150000")
        linked = db.once("SELECT t.n FROM notes JOIN t USING (own)")
        assert (kept, linked) == (1, 160000), f"the archived row is there {kept} times, and the note's row is {linked}"


case(steps)
