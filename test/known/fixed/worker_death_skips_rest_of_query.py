"""A Query that a worker's death interrupts runs to its end, or gets an error (P1).

Steps: one Query has BEGIN and an UPDATE in PostgreSQL 18's grammar, which the proxy's parser refuses. The worker is killed while the UPDATE waits for a row lock.
The client then commits. With CONTROL=1 the UPDATE is in the older grammar.
Expected: the row is changed, or the client gets an error.
Before: the reply was BEGIN and ReadyForQuery, the COMMIT succeeded, and the row was as it had been.
Cause: the next worker took the whole text for one statement, and the checkpoint said that one had run.
"""

import os
import signal
from pathlib import Path

from lib import ask, background, case, failed, need_version, send_signal, value, wait_for, within


def steps(db):
    need_version(18)
    db.setup("CREATE TABLE t AS SELECT 'old' AS v")
    client, locker, server = db.connect(), db.server(), db.server()
    locker.execute("BEGIN; SELECT FROM t FOR UPDATE")
    returning = "v" if os.environ.get("CONTROL") else "WITH (NEW AS n) n.v"
    update = background(ask, client, f"BEGIN; UPDATE t SET v = 'new' RETURNING {returning}")
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the UPDATE does not wait")
    send_signal(signal.SIGKILL, [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()])
    within(1, update.done)
    locker.execute("COMMIT")
    answers = [update.result(), ask(client, "COMMIT")]
    assert any(map(failed, answers)) or value(server, "TABLE t") == "new", f"the client got {answers}, and the row is unchanged"


case(steps)
