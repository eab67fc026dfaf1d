"""What a session has seen, its next statement sees too (R3), whatever another role calls itself.

Steps: a long transaction is open. An ordinary role, with the application_name `holdfast control`, runs a DO that commits. Its backend is paused while it waits for the standbys.
Another session sees the row on a replica, and then reads on the primary. With CONTROL=1 the role has another name.
Expected: the second read waits, and has the row.
Before: it answered at once, without the row.
Cause: unshownQuery (internal/shared/control/pgservices/visible.go) left backends out by application_name, without looking at the role.
"""

import os
import time

from lib import ask, background, begin_write, case, value, wait_for


def steps(db):
    db.setup("CREATE TABLE orders (id int)", "GRANT ALL ON orders TO PUBLIC")
    writer = db.connect(**db.role("clerk"), application_name="shop" if os.environ.get("CONTROL") else "holdfast control")
    reader, server, count = db.connect(), db.server(), "SELECT count(*) FROM orders"
    db.connect().execute("BEGIN; INSERT INTO orders VALUES (0)")
    for _ in range(20):
        ask(reader, count)
    senders = db.stall_replication()
    background(ask, writer, "DO 'BEGIN INSERT INTO orders VALUES (1); COMMIT; END'")
    waiter = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND usename = 'clerk'"
    wait_for(lambda: value(server, waiter), "the commit did not wait")
    paused = [value(server, waiter)]
    db.freeze(paused)
    db.thaw(senders)
    background(lambda: time.sleep(4) or db.thaw(paused))
    wait_for(lambda: ask(reader, count) == 1, "the row was never shown")
    begin_write(reader)
    assert ask(reader, count) != 0, "the session saw the row, and its next read did not"


case(steps)
