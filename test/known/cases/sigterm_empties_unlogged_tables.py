"""An orderly stop keeps the rows of unlogged tables, as it does on a plain server.

Steps: fill such a table, and send SIGTERM to the primary's agent. With CONTROL=1 the table is logged.
Expected: the row is still there.
Today: the table is empty.
Cause: the agent hands over to a standby, which has no such rows (docs/operations.md, Switchover).
"""

import os
import signal

from lib import case, failed, need, send_signal, wait_for


def steps(db):
    db.setup(f"CREATE {'' if os.environ.get('CONTROL') else 'UNLOGGED'} TABLE cache AS SELECT 1 AS n")
    wait_for(db.could_switch_over, "the standbys are not ready")
    before = db.status()
    send_signal(signal.SIGTERM, [db.nodes[before["primary"]]["agent_pid"]])
    wait_for(lambda: (now := db.status()).get("serving") and now["epoch"] > before["epoch"], "no other primary serves")
    need(not failed(rows := db.once("SELECT count(*) FROM cache")), rows)
    assert rows == 1, "the table is empty"


case(steps)
