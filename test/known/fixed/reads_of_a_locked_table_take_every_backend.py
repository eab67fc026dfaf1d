"""Reads that wait for one table's lock do not keep others from the rest of the database.

Steps: on one node with a budget of 16, lock a table. Twenty different reads of it reach a proxy together. Another client writes elsewhere. That is done five times.
With CONTROL=1 the twenty are writes.
Expected: that write succeeds.
Before: it got 53300.
Versions: 15 and 18
"""

import os

from lib import Wire, ask, background, case, failed, query, value, wait_for

WAITERS = "SELECT count(*) FROM pg_locks WHERE relation = 'locked'::regclass AND NOT granted"


def steps(db):
    columns = [f"c{i}" for i in range(20)]
    db.setup(f"CREATE TABLE locked ({', '.join(f'{name} int' for name in columns)})", "INSERT INTO locked DEFAULT VALUES", "CREATE TABLE other (n int)")
    reads = [query(f"SELECT {name}, pg_sleep(0.3) FROM locked") for name in columns]  # too slow to share a backend
    migration, server, bystander, readers = db.server(), db.server(), db.connect(), [Wire(db.connect()) for _ in columns]
    for _ in range(5):  # it takes backends that are open and idle
        for opening in [background(reader.ask, read) for reader, read in zip(readers, reads)]:
            opening.result()
        migration.execute("BEGIN; LOCK locked")
        db.freeze(proxy := db.proxy_pids())
        for reader, name, read in zip(readers, columns, reads):
            reader.send(query(f"UPDATE locked SET {name} = 1") if os.environ.get("CONTROL") else read)
        db.thaw(proxy)
        wait_for(lambda: value(server, WAITERS) >= 4, "the statements did not wait")
        answer = ask(bystander, "INSERT INTO other VALUES (1)")
        migration.execute("ROLLBACK")
        assert not failed(answer), f"a write to another table got {answer}"
        for reader in readers:
            reader.reply()


case(steps, backends=16, replicas=0)
