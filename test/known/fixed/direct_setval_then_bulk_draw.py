"""No two clients are shown the same value of a sequence across a failover, also after a direct connection has set it back.

Steps: draw 40 values in blocks, so that the sequence is reserved. A direct connection sets it back to 1. Stall replication.
A block that cannot be replayed draws 90 values in one statement. Fail over. Another client draws. CONTROL=1 sets it back through a proxy.
Expected: the values differ, or the first client gets an error in place of its values.
Before: both are given 66.
Cause: the proxy's next reading is past its anchor again, so it does not notice the setval, and shows the values under the reservation.
"""

import os
import time

from lib import ask, background, case, failed, need, value, wait_for


def steps(db):
    db.setup("CREATE SEQUENCE ids")
    client, primary = db.connect(), db.server()
    for _ in range(40):
        for sql in "BEGIN", "SELECT nextval('ids')", "COMMIT":
            client.execute(sql)
    wait_for(lambda: value(primary, "SELECT count(*) FROM pg_replication_origin"), "the sequence is not reserved")
    (db.connect(proxy=1) if os.environ.get("CONTROL") else primary).execute("SELECT setval('ids', 1)")
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    senders = db.stall_replication()
    draw = background(ask, client, "SELECT array_agg(nextval('ids')) FROM generate_series(1, 90)")
    time.sleep(0.5)
    db.fail_over(senders)
    first, second = draw.result(), db.once("SELECT nextval('ids')", proxy=1)
    need(not failed(second), second)
    assert failed(first) or second not in first, f"both clients were given {second}"


case(steps)
