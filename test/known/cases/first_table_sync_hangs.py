"""A subscription's table catches up after a failover that falls at the end of its first copy.

Steps: subscribe, as an owner who is no superuser, through a relay that stalls the cluster's replication when it sees the table's slot being
dropped on the publisher. Fail over, and publish row 2.
Expected: rows 1 and 2 arrive.
Today: the new primary asks for the dropped slot for ever. The agent replaces it only for a superuser's subscription.
"""

import socket
import threading

from lib import SPARE_PORT, ask, background, case, dial, need, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
SLOTS = "SELECT count(*) FROM pg_replication_slots"


def relay(listener, look):
    def pump(source, target):
        with source:
            while data := source.recv(65536):
                look(data)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", SPARE_PORT))
        background(pump, near, far)
        background(pump, far, near)


def steps(db):
    senders, stalled = [], threading.Event()

    def look(data):
        if b"DROP_REPLICATION_SLOT" in data and not stalled.is_set() and ask(publisher, SLOTS) == 2:
            senders.extend(db.stall_replication())
            stalled.set()

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; INSERT INTO t VALUES (1); CREATE PUBLICATION feed FOR TABLE t")
        background(relay, socket.create_server(("127.0.0.1", SPARE_PORT + 1)), look)
        db.role("feeder")
        db.setup(TABLE, "ALTER TABLE t OWNER TO feeder", "GRANT CREATE ON DATABASE app TO feeder",
                 f"CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port={SPARE_PORT + 1} user=postgres' PUBLICATION feed "
                 "WITH (enabled = off, password_required = off)", "ALTER SUBSCRIPTION feed OWNER TO feeder")
        background(db.once, "ALTER SUBSCRIPTION feed ENABLE")
        need(stalled.wait(15), "the first copy did not end")
        need(within(2, lambda: ask(publisher, SLOTS) == 1), "the slot was not dropped")
        db.fail_over(senders)

        publisher.execute("INSERT INTO t VALUES (2)")
        arrived = within(10, lambda: db.once("SELECT count(*) FROM t") == 2)
        assert arrived, f"after 10 s the table has {db.once('SELECT count(*) FROM t')} of 2 rows"


case(steps)
