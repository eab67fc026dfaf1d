"""A statement is answered or refused within 10 s, although its proxy is starved of CPU.

Steps: slow statements hold every backend, and another client writes. The proxy then gets 20 ms of every 1.5 s.
It is starved by signals, so that the rest of the machine is not. With CONTROL=1 it runs freely.
Expected: a refusal within 10 s.
Before: the refusal was due at 9.5 s, and came when the proxy next ran.
"""

import os
import time

from lib import ask, background, case, within


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    writer, proxy = db.connect(), db.proxy_pids()
    for i in range(12):
        background(ask, db.connect(), f"SELECT pg_current_xact_id(), pg_sleep(60) AS shape_{i}")
    time.sleep(2)
    began = time.monotonic()
    answer = background(lambda: (ask(writer, "INSERT INTO t VALUES (1)"), time.monotonic() - began))
    while not within(0.02, answer.done):
        if not os.environ.get("CONTROL"):
            db.freeze(proxy)
            time.sleep(1.5)
            db.thaw(proxy)
    reply, waited = answer.result()
    assert waited <= 10, f"a write waited {waited:.1f} s for {reply}"


case(steps, backends=8)
