"""A session keeps its small held cursors through a failover (docs/session-state.md, Held cursors).

Steps: a session declares a cursor WITH HOLD over ten rows, and the primary crashes under that statement, which is replayed. When the cluster is whole again,
an operator makes a switchover, as one does to move the primary back. With CONTROL=1 the crash comes after the statement.
Expected: the next FETCH gives the second row.
"""

import os
import time

from lib import ask, background, case, failed, need, wait_for, within


def steps(db):
    db.setup("CREATE TABLE t AS SELECT generate_series(1, 10) AS id")
    session = db.connect()
    declared = background(ask, session, "DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t, pg_sleep(1.5) ORDER BY id")
    time.sleep(2.5 if os.environ.get("CONTROL") else 0.3)
    db.fail_over()
    need(not failed(declared.result()), declared.result())
    need(ask(session, "FETCH 1 FROM c") == 1, "the cursor has no first row")
    need(within(30, db.healthy), "the old primary did not return")
    wait_for(db.could_switch_over, "a standby cannot be promoted")
    need((moved := db.holdfast("switchover")).returncode == 0, moved.stderr)
    answer = ask(session, "FETCH 1 FROM c")
    assert answer == 2, f"the FETCH got {answer}"


case(steps)
