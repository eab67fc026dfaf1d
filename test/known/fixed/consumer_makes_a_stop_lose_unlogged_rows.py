"""A stop of the primary keeps the files of unlogged tables beside a consumer of changes too.

Steps: a prepared transaction locks an unlogged table. A logical consumer streams, and answers each keepalive with the position of the
last change that it has handled. The primary's agent gets SIGTERM.
Expected: the successor has the row. CONTROL=1 has no consumer.
The danger: a fast shutdown writes its checkpoint only once every logical WAL sender has ended, and that waits until its client confirms all that was read.
Versions: 15 and 18
"""

from lib import *


def consume(wire):
    handled = bytes(8)
    while header := wire.input.read(5):
        body = wire.input.read(struct.unpack("!i", header[1:])[0] - 4)
        if header[:1] == b"d" and body[:1] == b"w":
            handled = body[1:9]
        if header[:1] == b"d" and (body[:1] == b"w" or body[-1]):
            wire.send(message(b"d", b"r" + handled * 3 + bytes(9)))


def steps(db):
    db.setup("CREATE UNLOGGED TABLE t AS SELECT 1 n", "CREATE TABLE orders (n int)", "CREATE PUBLICATION news FOR TABLE orders")
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not open again")
    if not os.environ.get("CONTROL"):
        db.server().execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        wire = Wire(db.server(replication="database"))
        wire.socket.settimeout(None)
        wire.send(query("START_REPLICATION SLOT feed LOGICAL 0/0 (proto_version '1', publication_names 'news')"))
        background(consume, wire)
    db.server().execute("INSERT INTO orders VALUES (1)")
    db.server().execute("BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'p'")
    time.sleep(1)
    before, began = db.status(), time.monotonic()
    hosts.agents[before["primary"]].terminate()
    wait_for(lambda: (now := db.status()).get("serving") and now["epoch"] > before["epoch"], "no successor serves")
    took, rows = time.monotonic() - began, value(db.server(), "SELECT count(*) FROM t")
    assert rows == 1, f"the successor served after {took:.0f} s, and the table is empty"


case(steps, settings={"max_prepared_transactions": "2", "wal_level": "logical"})
