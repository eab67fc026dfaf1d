"""A stopping proxy sends the whole reply to a write that has committed (docs/upgrades.md).

Steps: an INSERT returns 12 MB, and its client reads nothing until a second after the proxy's SHUTDOWN. CONTROL=1 leaves that out.
Expected: the client gets the reply, or 08007.
Before: the connection closed in the middle of the reply, and the row was stored.
Cause: the drain counted sessions, and not the connections that had yet to send an ended session's output.
"""

import os
import select

from lib import Wire, ask, case, failed, need, query, within


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    app, pids = Wire(db.connect()), set(db.proxy_pids())
    app.send(query("INSERT INTO t VALUES (1) RETURNING repeat('x', 12000000)"))
    need(select.select([app.socket], [], [], 30)[0], "no reply began")
    if not os.environ.get("CONTROL"):
        need(not failed(answer := db.once("SHUTDOWN", dbname="holdfast")), answer)
    within(1, lambda: pids.isdisjoint(db.proxy_pids()))  # a proxy that does not wait has exited by then
    answer, stored = app.reply(), ask(db.server(), "SELECT count(*) FROM t")
    assert not stored or not failed(answer) or answer.code == "08007", f"the row is stored, and its client got: {answer}"


case(steps)
