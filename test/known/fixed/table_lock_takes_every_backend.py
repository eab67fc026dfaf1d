"""Statements that wait for one table's lock do not keep others from the rest of the database.

Steps: on a budget of 16, lock a table. Twenty clients each send a different write to it. Another writes elsewhere.
Expected: that write succeeds, as directly.
Before: the waiters had every backend, and it got 53300.
"""

import time

from lib import ask, background, case, failed


def steps(db):
    columns = [f"c{i}" for i in range(20)]
    db.setup(f"CREATE TABLE locked ({', '.join(f'{name} int' for name in columns)})", "CREATE TABLE other (n int)")
    migration, bystander = db.connect(), db.connect()
    migration.execute("BEGIN; LOCK locked")
    for name in columns:
        background(ask, db.connect(), f"UPDATE locked SET {name} = 1")
    time.sleep(2)
    answer = ask(bystander, "INSERT INTO other VALUES (1)")
    migration.execute("ROLLBACK")
    assert not failed(answer), f"a write to another table got {answer}"


case(steps, direct=True, backends=16)
