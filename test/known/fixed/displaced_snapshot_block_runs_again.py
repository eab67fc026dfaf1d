"""A repeatable-read or serializable block is never run again (B6, P4), also not to make way for others.

Steps: there is no fault. A repeatable-read block's first statement copies a total and updates a row that another transaction has locked, and waits.
A third client then commits a new total. Open blocks hold the other backends, and one more client wants one. The lock is then freed, and the block commits.
Expected: the block has the total of its snapshot, as on a direct connection, or gets an error.
Before: it is cancelled and run again with a new snapshot, and commits the later total. It likewise succeeds where PostgreSQL gives 40001.
"""

import time

from lib import ask, background, begin_write, case, failed, need, value, within


def steps(db):
    db.setup("CREATE TABLE totals AS SELECT 0 AS total", "CREATE TABLE reports AS SELECT 0 AS total", "CREATE TABLE visits (n int)")
    time.sleep(1.5)
    watcher, holder = db.server(), db.server()
    for others in 6, 7:  # as many as leave just one backend
        watcher.execute("UPDATE totals SET total = 10; UPDATE reports SET total = 0")
        holder.execute("BEGIN; SELECT FROM reports FOR UPDATE")
        client, bystander, blocks = db.connect(), db.connect(), [db.connect() for _ in range(others)]
        begun = [background(begin_write, block) for block in blocks]
        within(4, lambda: all(block.done() for block in begun))
        if within(3, background(ask, client, "INSERT INTO visits VALUES (1)").done):
            ask(client, "BEGIN ISOLATION LEVEL REPEATABLE READ")
            update = background(ask, client, "UPDATE reports SET total = (SELECT total FROM totals)")
            need(within(5, lambda: value(watcher, "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")), "the block does not wait")
            watcher.execute("UPDATE totals SET total = 99")
            time.sleep(0.3)
            within(3, background(ask, bystander, "INSERT INTO visits VALUES (1)").done)
            holder.execute("ROLLBACK")
            answers = [update.result(20), ask(client, "COMMIT")]
            stored = value(watcher, "SELECT total FROM reports")
            assert stored == (0 if any(map(failed, answers)) else 10), f"the block's snapshot had 10, and after {answers} it has stored {stored}"
        holder.execute("ROLLBACK")
        for ended in [background(ask, block, "ROLLBACK") for block in blocks]:
            ended.result(20)


case(steps, direct=True, backends=8)
