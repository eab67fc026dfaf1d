"""A listener goes on after a failover, and gets the notification of every commit that has survived.

Steps: the backend that listens for a proxy is stopped, as if it were waiting for a core. A row is inserted whose trigger notifies. The primary crashes.
With CONTROL=1 the client notifies, and there is no trigger.
Expected: the listener gets the notification, and goes on.
Today: it gets FATAL 08006.
Cause: only the old primary's memory had the payload. The proxy can copy to the WAL only what the client's text shows (internal/proxy/relay/listen/copies.go).
"""

import os

from lib import ask, case, notifying_table, stalled_listener


def steps(db):
    write = notifying_table(db, by_trigger=not os.environ.get("CONTROL"))
    listener, heard = stalled_listener(db)
    db.setup(write, proxy=1)
    db.fail_over()
    answer = ask(listener, "SELECT 1")
    assert answer == 1 and heard == ["row"], f"the listener got {answer}, and heard {heard}"


case(steps, settings={"autovacuum": "off"})
