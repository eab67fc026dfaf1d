"""With nothing failing, a block that has seen an error and waits for a lock is not told that its server connection was lost.

Steps: with 8 backends, a block tries an INSERT under a savepoint, gets 23505 and rolls back to it. Its UPDATE then waits for a row.
The duplicate is deleted, and other clients want every backend. The row is freed.
Expected: the UPDATE succeeds, as directly.
Before: the block made way and ran again. Its INSERT then succeeded, so the UPDATE got 40001.
"""

import time

from lib import ask, background, case, failed, need


def steps(db):
    db.setup("CREATE TABLE t (k int PRIMARY KEY, n int)", "INSERT INTO t VALUES (1, 0), (2, 0)", "CREATE TABLE log (n int)")
    holder, victim, *others = [db.connect() for _ in range(16)]
    need(not failed(ask(holder, "BEGIN; UPDATE t SET n = 1 WHERE k = 1")), "the row was not locked")
    got = [ask(victim, sql) for sql in ["BEGIN", "SAVEPOINT a", "INSERT INTO t VALUES (2, 0)", "ROLLBACK TO a"]]
    need([failed(answer) for answer in got] == [False, False, True, False], f"the block got {got}")
    update = background(ask, victim, "UPDATE t SET n = 2 WHERE k = 1")
    need(ask(others[0], "DELETE FROM t WHERE k = 2") == "DELETE 1", "the duplicate stayed")
    crowd = [background(ask, session, "INSERT INTO log SELECT 1 FROM pg_sleep(1)") for session in others]
    time.sleep(2)
    need(not failed(ask(holder, "COMMIT")), "the lock was not freed")
    answer = update.result(30)
    for each in crowd:
        each.result(30)
    assert answer == "UPDATE 1", f"the UPDATE got {answer}"


case(steps, direct=True, backends=8)
