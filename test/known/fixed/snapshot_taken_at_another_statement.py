"""A repeatable-read block takes its snapshot at the statement at which it does directly (W1, R2).

Steps: the block begins with CHECKPOINT, or a binary FETCH of a held cursor, which take no snapshot, or with that cursor's CLOSE, which does. Another session then commits a row.
The block locks the table and counts.
Expected: 1, 1 and 0 rows.
Before: 0, 0 and 1. The first two miss a commit that was acknowledged before their LOCK.
Cause: the proxy sends a query of its own with CHECKPOINT, and for the FETCH (writtenOut, internal/proxy/relay/cursors.go). cursorCommand answers CLOSE without takeSnapshot.
"""

from lib import SYNC, Wire, case, execute, message, parse, query


def steps(db):
    db.setup("CREATE TABLE orders (id int)")
    binary, counts = message(b"B", bytes(6) + b"\0\1\0\1"), []
    for i, first in enumerate([[query("CHECKPOINT")], [parse("FETCH c"), binary, execute(), SYNC], [query("CLOSE c")]]):
        client = Wire(db.connect())
        client.ask(query("DECLARE c CURSOR WITH HOLD FOR SELECT 1"))
        client.ask(query("BEGIN ISOLATION LEVEL REPEATABLE READ"))
        client.ask(*first)
        db.setup(f"INSERT INTO orders VALUES ({i})")
        counts.append(client.ask(query(f"LOCK orders; SELECT count(*) FROM orders WHERE id = {i}; COMMIT")))
    assert counts == ["1", "1", "0"], f"the blocks counted {counts}"


case(steps, direct=True)
