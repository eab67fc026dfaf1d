"""PAUSE ALL PROXIES pauses every running proxy, or gets 55000 (V1, V2).

Steps: a client is idle on the first proxy. Its worker is killed, as for lack of memory, and PAUSE ALL PROXIES is run on the second at once.
The client, whose session outlives the worker, then inserts a row. This is tried five times. With CONTROL=1 no worker is killed.
Expected: the command gets 55000, or the insert waits for RESUME, or fails.
Before the fix: the command succeeds, and the insert is committed while the operator takes the database to be at rest.
Cause: the order is a poll of the linked proxies, and of those given up with an open link (fleet.lose and fleet.absent in
internal/shared/control/server). A proxy whose link has been closed is in neither list, though it still has its clients and its lease.
"""

import os
import signal
import time

from lib import ask, background, case, failed, need, send_signal, value, within


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    client, console, server, missed = db.connect(), db.connect(proxy=1, dbname="holdfast"), db.server(), 0
    for row in range(5):
        need(ask(client, "SELECT 1") == 1, "the client has lost its session")
        time.sleep(1.5)
        if not os.environ.get("CONTROL"):
            send_signal(signal.SIGKILL, db.worker_pids())
        time.sleep(0.015)
        answer = ask(console, "PAUSE ALL PROXIES")
        need(not failed(answer) or answer.code == "55000", answer)
        insert = background(ask, client, f"INSERT INTO t VALUES ({row})")
        within(2, insert.done)
        missed += not failed(answer) and value(server, f"SELECT count(*) FROM t WHERE id = {row}")
        within(10, lambda: not failed(ask(console, "RESUME ALL PROXIES")))
        insert.result(30)
    assert not missed, f"{missed} times of 5, PAUSE ALL PROXIES succeeded, and a session from before it then committed a write"


case(steps, replicas=0)
