"""Reads that wait for one table's lock do not keep others from the rest of the database.

Steps: on one node with a budget of 16, lock a table. Twenty different reads of it reach a proxy together. Another client writes elsewhere. With CONTROL=1 they are writes.
Expected: that write succeeds.
Today: it gets 53300.
Cause: only a burst of writes leaves the last backend until the agent has said what they wait for (internal/pool).
"""

import os

from lib import Wire, ask, background, case, failed, query, value, wait_for

WAITERS = "SELECT count(*) FROM pg_locks WHERE relation = 'locked'::regclass AND NOT granted"


def steps(db):
    columns = [f"c{i}" for i in range(20)]
    db.setup(f"CREATE TABLE locked ({', '.join(f'{name} int' for name in columns)})", "CREATE TABLE other (n int)")
    migration, server, bystander, readers = db.server(), db.server(), db.connect(), [db.connect() for _ in columns]
    for opening in [background(ask, reader, "SELECT pg_sleep(0.5)") for reader in readers]:
        opening.result()
    migration.execute("BEGIN; LOCK locked")
    db.freeze(proxy := db.proxy_pids())
    for reader, name in zip(readers, columns):
        Wire(reader).send(query(f"UPDATE locked SET {name} = 1" if os.environ.get("CONTROL") else f"SELECT {name} FROM locked"))
    db.thaw(proxy)
    wait_for(lambda: value(server, WAITERS) >= 4, "the statements did not wait")
    answer = ask(bystander, "INSERT INTO other VALUES (1)")
    migration.execute("ROLLBACK")
    assert not failed(answer), f"a write to another table got {answer}"


case(steps, backends=16, replicas=0)
