"""Writes that wait for one table's lock do not keep others from the rest of the database, however late they reach it.

Steps: on one node with a budget of 16, lock a table. The backends stand still, as on a slow server. Twelve like writes to it reach a proxy,
and 0.3 s later eight different ones. The backends run again, and another client writes elsewhere. That is done five times. With CONTROL=1 they never stand still.
Expected: that write succeeds.
Before: it got 53300.
Versions: 15 and 18
"""

import os
import time

from lib import Wire, ask, background, case, failed, query, value, wait_for

WAITERS = "SELECT count(*) FROM pg_locks WHERE relation = 'locked'::regclass AND NOT granted"


def steps(db):
    columns = [f"c{i}" for i in range(20)]
    db.setup(f"CREATE TABLE locked ({', '.join(f'{name} int' for name in columns)})", "INSERT INTO locked DEFAULT VALUES", "CREATE TABLE other (n int)")
    migration, server, bystander, writers = db.server(), db.server(), db.connect(), [Wire(db.connect()) for _ in columns]
    for _ in range(5):  # it takes backends that are open and idle
        for opening in [background(writer.ask, query(f"SELECT {name}, pg_sleep(0.3) FROM locked")) for writer, name in zip(writers, columns)]:
            opening.result()
        slow = [] if os.environ.get("CONTROL") else db.processes("db1", "datname = current_database() AND usename <> 'holdfast_agent'")
        migration.execute("BEGIN; LOCK locked")
        db.freeze(slow)
        for writer in writers[:12]:
            writer.send(query("UPDATE locked SET c0 = 1"))
        time.sleep(0.3)
        for writer, name in zip(writers[12:], columns[12:]):
            writer.send(query(f"UPDATE locked SET {name} = 1"))
        time.sleep(0.3)
        db.thaw(slow)
        wait_for(lambda: value(server, WAITERS) >= 4, "the statements did not wait")
        answer = ask(bystander, "INSERT INTO other VALUES (1)")
        migration.execute("ROLLBACK")
        assert not failed(answer), f"a write to another table got {answer}"
        for writer in writers:
            writer.reply()


case(steps, backends=16, replicas=0)
