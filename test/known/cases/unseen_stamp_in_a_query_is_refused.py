"""A clock_timestamp() that nobody has seen does not keep a block from being replayed.

Steps: in a block, one Query inserts a row with a default of clock_timestamp() and returns its id, and then inserts another. The primary dies.
Expected: COMMIT. CONTROL=1 leaves the failover out.
Today: 40001.
Cause: a replay refuses each stamp that is not in a Query's last statement, also one that is neither kept nor of statement_timestamp().
"""

import os
import time

from lib import ask, case


def steps(db):
    db.setup("CREATE TABLE t (id serial, at timestamptz DEFAULT clock_timestamp())", "CREATE TABLE u (n int)")
    time.sleep(2)
    client = db.connect()
    client.execute("BEGIN")
    client.execute("INSERT INTO t DEFAULT VALUES RETURNING id; INSERT INTO u VALUES (1)")
    if not os.environ.get("CONTROL"):
        db.fail_over()
    assert (end := ask(client, "COMMIT")) == "COMMIT", end


case(steps)
