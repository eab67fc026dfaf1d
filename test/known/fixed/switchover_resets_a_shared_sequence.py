"""A switchover without --empty-unlogged must not reset a sequence from which a logged table has its ids.

Steps: a logged table is made LIKE an unlogged one that has a serial column, so it draws on that one's sequence. It gets two rows.
The unlogged table stays empty. `holdfast switchover`, and a third row. CONTROL=1 makes the sequence LOGGED.
Expected: the switchover is refused, or the third row has a new id.
Before: it went ahead, and the logged table had the ids 1, 2 and 1.
Cause: a sequence that an unlogged table owns was passed over, though others' defaults used it.
"""

import os

from lib import case, need, wait_for


def steps(db):
    db.setup("CREATE UNLOGGED TABLE staging (id serial, v text)", "CREATE TABLE orders (LIKE staging INCLUDING ALL)")
    if os.environ.get("CONTROL"):
        db.setup("ALTER SEQUENCE staging_id_seq SET LOGGED")
    db.setup("INSERT INTO orders (v) VALUES ('a'), ('b')")
    wait_for(db.could_switch_over, "no standby could take over")
    result = db.holdfast("switchover")
    need(result.returncode == 0 or "unlogged" in result.stderr, result.stderr)
    db.setup("INSERT INTO orders (v) VALUES ('c')")
    ids = db.once("SELECT array_agg(id ORDER BY v) FROM orders")
    assert len(set(ids)) == 3, f"after the switchover, the logged table has the ids {ids}"


case(steps)
