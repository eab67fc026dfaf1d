"""PAUSE ALL PROXIES pauses every running proxy, or gets 55000 (V1, V2).

Steps: a client is idle on the second proxy. Freeze that proxy for 4 s, as a stalled host or a short cut in the network would.
Run PAUSE ALL PROXIES on the first, and thaw the second. Its client then inserts a row.
Expected: the command gets 55000, or the insert waits for RESUME, or fails. With CONTROL=1 the proxy is not frozen.
Before the fix: the command succeeds at once, and the insert is committed while the operator takes the database to be at rest.
Cause: the order is a poll of the proxies that are linked to the primary's agent at that moment (fleet.pollEach in
internal/shared/control/server/poll.go). One that has been silent for 3 s is not asked, and nobody tells it when it is back.
"""

import os
import time

from lib import ask, background, case, failed, need, value, within


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    client, console, pids = db.connect(proxy=1), db.connect(dbname="holdfast"), db.proxy_pids(1)
    need(ask(client, "INSERT INTO t VALUES (1)") == "INSERT 0 1" and pids, "the second proxy does not work")
    if not os.environ.get("CONTROL"):
        db.freeze(pids)
    time.sleep(4)
    answer = ask(console, "PAUSE ALL PROXIES")
    db.thaw(pids)
    if failed(answer):
        return need(answer.code == "55000", answer)
    insert = background(ask, client, "INSERT INTO t VALUES (2)")
    within(5, insert.done)
    rows = value(db.server(), "SELECT count(*) FROM t")
    ask(console, "RESUME ALL PROXIES")
    assert rows == 1, "PAUSE ALL PROXIES succeeded, and a proxy that had been running all along then committed a write"


case(steps)
