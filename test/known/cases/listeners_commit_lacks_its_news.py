"""A listener whose request is answered has had all that was notified before it.

Steps: the backend that listens for a proxy is stopped. Another client inserts a row whose trigger notifies. The listener commits a write, and the primary crashes.
With CONTROL=1 that client notifies, and there is no trigger.
Expected: the listener has the notification when its write is acknowledged.
Today: the write is acknowledged without it. The next request gets FATAL 08006.
Cause: the notification is gone, and any error would put the commit in doubt (successWouldMislead, in internal/proxy/relay/news.go).
"""

import os

from lib import ask, background, case, failed, need, notifying_table, stalled_listener, wait_for


def steps(db):
    write = notifying_table(db, by_trigger=not os.environ.get("CONTROL"))
    db.setup("CREATE TABLE own (n int)")
    listener, heard = stalled_listener(db)
    db.setup(write, proxy=1)
    reply = background(ask, listener, "INSERT INTO own VALUES (1)")
    wait_for(lambda: db.once("SELECT n FROM own FOR UPDATE", proxy=1) == 1, "the listener's write did not commit")
    db.fail_over()
    need(not failed(answer := reply.result()), f"the write got {answer}")
    assert heard == ["row"], f"the write got {answer}, and the listener had heard {heard}"


case(steps, settings={"autovacuum": "off"})
