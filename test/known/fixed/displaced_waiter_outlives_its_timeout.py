"""A statement that has waited for a lock for all of its statement_timeout fails, whatever the proxy has done with it meanwhile.

Steps: on 8 backends, five updates with a statement_timeout of 10 s wait on the server for rows that another session has locked.
6 s later, other clients want every backend for a moment. The rows are freed 13 s after the last update began to wait.
Expected: each update gets 57014, and nothing is changed.
Before: all five commit, 3 s after their limit.
"""

import time

from lib import ask, background, case, failed, need, value, within


def steps(db):
    db.setup("CREATE TABLE other (id int)", *(f"CREATE TABLE t{i} AS SELECT 0 AS n" for i in range(5)))
    holder, watcher, others = db.server(), db.server(), [db.connect() for _ in range(12)]
    holder.execute("BEGIN;" + "".join(f"UPDATE t{i} SET n = 0;" for i in range(5)))
    sessions = [db.connect(options="-c statement_timeout=10s") for _ in range(5)]
    updates = [background(ask, session, f"UPDATE t{i} SET n = n + 1") for i, session in enumerate(sessions)]
    need(within(5, lambda: value(watcher, "SELECT count(*) FROM pg_locks WHERE NOT granted") == 5), "they did not all wait on the server")
    began = time.monotonic()
    time.sleep(6)
    for session in others:
        background(ask, session, "INSERT INTO other SELECT 1 FROM pg_sleep(1)")
    time.sleep(began + 13 - time.monotonic())
    holder.execute("COMMIT")
    answers = [update.result(30) for update in updates]
    late = [answer for answer in answers if not failed(answer)]
    assert not late, f"{len(late)} of 5 updates with a timeout of 10 s committed after 13 s"
    assert all(answer.code == "57014" for answer in answers), f"they got {answers}"


case(steps, direct=True, backends=8)
