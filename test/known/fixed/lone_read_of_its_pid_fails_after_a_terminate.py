"""Unanswered work runs again at a worker's death, also just after some other backend has been terminated (docs/keeper.md).

Steps: a direct connection terminates another direct one. A client's SELECT that calls pg_backend_pid() waits for a table's lock, and so does
another's write. The worker is killed.
Expected: both succeed.
Versions: 15 and 18
"""

import signal

from lib import Wire, case, need, query, send_signal, value, wait_for

WAITERS = "FROM pg_locks WHERE NOT granted AND relation = 't'::regclass"


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 AS k")
    client, victim, operator, locker = Wire(db.connect()), db.server(), db.server(), db.server()
    writer, workers = Wire(db.connect()), db.worker_pids()
    need(workers, "the proxy has no worker")
    value(operator, f"SELECT pg_terminate_backend({victim.info.backend_pid}, 5000)")
    locker.execute("BEGIN; LOCK t")
    client.send(query("SELECT k FROM t WHERE pg_backend_pid() > 0"))
    writer.send(query("INSERT INTO t VALUES (1)"))
    wait_for(lambda: value(operator, f"SELECT count(*) = 2 {WAITERS}"), "they did not reach the lock")
    first = value(operator, f"SELECT array_agg(pid) {WAITERS}")
    send_signal(signal.SIGKILL, workers)
    wait_for(lambda: not value(operator, f"SELECT count(*) {WAITERS} AND pid = ANY (ARRAY{first})"), "their backends were not ended")
    locker.execute("COMMIT")
    answers = client.reply(), writer.reply(), value(operator, "SELECT count(*) FROM t")
    assert answers == ("1", "INSERT 0 1", 2), f"they got {answers}"


case(steps, replicas=0)
