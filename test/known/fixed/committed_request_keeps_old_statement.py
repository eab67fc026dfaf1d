"""A session that goes on after a worker's death has the prepared statements that its requests left, or gets FATAL 08006 (docs/keeper.md).

Steps: a session has prepared `put`, which inserts into old_log. One Query drops it, prepares it anew for new_log, and makes a write. The worker
is killed once that has committed, before it has read the reply. To hit that moment it is paused first. With CONTROL=1 it is woken and not killed.
Expected: the next EXECUTE put writes to new_log, or fails.
Before: the Query gets an 08007 that says it did commit. The session goes on, and EXECUTE put silently writes to old_log.
Cause: noteOutcome (internal/proxy/relay/save.go) keeps changes to statements only with a whole reply, and lostIfCommitted does not count them as lost
state. failFrozen (abort.go) then goes back to the statements of before the request, although its commit is proven.
"""

import os
import signal
from pathlib import Path

import psycopg

from lib import ask, background, case, send_signal, value, wait_for, within


def steps(db):
    db.setup("CREATE TABLE old_log (id int)", "CREATE TABLE new_log (id int)", "CREATE TABLE rotations (id int UNIQUE)")
    app, server, blocker = db.connect(), db.server(), db.server()
    worker = [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()]
    app.execute("PREPARE put AS INSERT INTO old_log VALUES (1)")
    blocker.execute("BEGIN; INSERT INTO rotations VALUES (1)")
    answer = background(app.execute, "DEALLOCATE put; PREPARE put AS INSERT INTO new_log VALUES (1); INSERT INTO rotations SELECT 1 FROM pg_sleep(1)")
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND query LIKE '%rotations%'"), "the write did not start")
    db.freeze(worker)
    blocker.execute("ROLLBACK")
    within(3, lambda: value(server, "SELECT count(*) FROM rotations"))
    if not os.environ.get("CONTROL"):
        send_signal(signal.SIGKILL, worker)
    db.thaw(worker)
    try:
        told = answer.result(30).statusmessage
    except psycopg.Error as error:
        told = str(error)
    if value(server, "SELECT count(*) FROM rotations"):
        then = ask(app, "EXECUTE put")
        assert not value(server, "SELECT count(*) FROM old_log"), f"EXECUTE ran the statement that had been dropped ({then}), after: {told}"


case(steps)
