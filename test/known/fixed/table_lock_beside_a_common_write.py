"""Two kinds of write that wait for a LOCK TABLE do not keep others from the rest of the database.

Steps: on a budget of 16, lock a table. Twenty clients send one write to it, and then one sends another. A third writes elsewhere.
Expected: that write succeeds, as directly. CONTROL=1 takes the lock by ALTER TABLE.
Before: it got 53300. The first write might only have been waiting for a row, so the second was given the last backend.
"""

import os
import time

from lib import ask, background, case, failed


def steps(db):
    db.setup("CREATE TABLE locked (a int, b int)", "CREATE TABLE other (n int)")
    migration, bystander = db.connect(), db.connect()
    migration.execute("BEGIN; ALTER TABLE locked ADD c int" if os.environ.get("CONTROL") else "BEGIN; LOCK locked")
    for column, clients in ("a", 20), ("b", 1):
        for _ in range(clients):
            background(ask, db.connect(), f"UPDATE locked SET {column} = 1")
        time.sleep(1)
    answer = ask(bystander, "INSERT INTO other VALUES (1)")
    migration.execute("ROLLBACK")
    assert not failed(answer), f"a write to another table got {answer}"


case(steps, direct=True, backends=16)
