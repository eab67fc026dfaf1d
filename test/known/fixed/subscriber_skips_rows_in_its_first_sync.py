"""A subscriber of the cluster gets every row, also if its stream breaks in a table's first synchronization.

Steps: a trigger holds the table's worker in its copy, while rows 2 to 4 are published and the apply worker confirms them.
End the apply worker's sender. Pause the launcher, which stands for wal_retrieve_retry_interval, until the table's worker is at row 2.
A relay delays what follows the packet that begins a stream, which otherwise races with the new apply worker.
Expected: the subscriber has rows 1 to 5. With CONTROL=1 no sender is ended. With PLAIN=1 the publisher is a plain server.
Before: it often lacked rows 3 and 4, as it still does with a plain publisher.
Cause: PostgreSQL's new apply worker has the table's worker catch up to what it has applied, which is behind what it has confirmed.
"""

import contextlib
import os
import socket
import time

from lib import SPARE_PORT, ask, background, case, dial, value, wait_for

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
HOLD = """CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(NEW.n); RETURN NEW; END';
  CREATE TRIGGER hold BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION hold();
  ALTER TABLE t ENABLE ALWAYS TRIGGER hold;
  SELECT pg_advisory_lock(1), pg_advisory_lock(2)"""
HELD = "SELECT true FROM pg_locks WHERE locktype = 'advisory' AND NOT granted AND objid = {}"
COPY_BOTH = b"W\0\0\0\7\0\0\0"


def wait(session, sql):
    wait_for(lambda: ask(session, sql) is True, f"never true: {sql}")


def plain(db, stack, name, port):
    db.pg("initdb", "-U", "postgres", "--no-sync", name)
    server = db.plain_server(db.shared / name, f"port = {port}", "wal_level = logical", "wal_retrieve_retry_interval = 100ms")
    return {**stack.enter_context(server), "port": port}


def delay_streams(listener, login):
    def pump(source, target):
        with source:
            while data := source.recv(65536):
                target.sendall(data)
                if COPY_BOTH in data:
                    time.sleep(1)
            target.shutdown(socket.SHUT_RDWR)

    while True:
        near, far = listener.accept()[0], socket.create_connection((login["host"], login["port"]))
        background(pump, near, far)
        background(pump, far, near)


def steps(db):
    with contextlib.ExitStack() as stack:
        login = plain(db, stack, "publisher", SPARE_PORT + 1) if os.environ.get("PLAIN") else db.login()
        publisher = stack.enter_context(dial(**login))
        primary = publisher if os.environ.get("PLAIN") else db.server()
        subscriber = stack.enter_context(dial(**plain(db, stack, "subscriber", SPARE_PORT)))
        for sql in TABLE, "CREATE PUBLICATION feed FOR TABLE t", "INSERT INTO t VALUES (1)":
            publisher.execute(sql)
        background(delay_streams, stack.enter_context(socket.create_server(("127.0.0.1", SPARE_PORT + 2))), login)
        source = " ".join(f"{key}={text}" for key, text in {**login, "port": SPARE_PORT + 2, "sslmode": "disable"}.items())
        subscriber.execute(f"{TABLE}; {HOLD}")
        subscriber.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed")
        wait(subscriber, HELD.format(1))

        for n in 2, 3, 4:
            publisher.execute(f"INSERT INTO t VALUES ({n})")
        position = value(primary, "SELECT pg_current_wal_flush_lsn()")
        wait(primary, f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots WHERE slot_name = 'feed'")

        launcher = [value(subscriber, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'logical replication launcher'")]
        stack.callback(db.thaw, launcher)
        db.freeze(launcher)
        if not os.environ.get("CONTROL"):
            primary.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_name = 'feed'")
            wait(subscriber, "SELECT count(pid) = 0 FROM pg_stat_subscription WHERE relid IS NULL")
        subscriber.execute("SELECT pg_advisory_unlock(1)")
        wait(subscriber, HELD.format(2))
        db.thaw(launcher)
        wait(subscriber, "SELECT true FROM pg_stat_activity JOIN pg_stat_subscription USING (pid) "
                         "WHERE relid IS NULL AND wait_event = 'LogicalSyncStateChange'")
        subscriber.execute("SELECT pg_advisory_unlock(2)")

        publisher.execute("INSERT INTO t VALUES (5)")
        wait(subscriber, "SELECT srsubstate = 'r' FROM pg_subscription_rel, t WHERE n = 5")
        rows = value(subscriber, "SELECT array_agg(n ORDER BY n) FROM t")
        assert rows == [1, 2, 3, 4, 5], f"the subscriber calls its table ready with rows {rows} of 1 to 5"


case(steps, settings={"wal_level": "logical"})
