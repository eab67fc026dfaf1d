"""A cancel request works through any proxy of the fleet (W6).

Steps: a proxy pauses for 2 s. Meanwhile its client sends an INSERT of 5 s, cancels it through the other proxy, and then sends another Query.
With CONTROL=1 it sends no other.
Expected: the INSERT gets 57014.
Today: it runs and commits.
Cause: cancelFromAfar (internal/proxy/accept.go) has the kernel date a request that was read late, and that dates only a socket's last input.
"""

import os
import time

from lib import KeyedWire, case, failed, query


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    wire, proxy = KeyedWire(db), db.proxy_pids()
    db.freeze(proxy)
    time.sleep(0.05)
    wire.send(query("INSERT INTO t SELECT pg_sleep(5)::text"))
    time.sleep(1)
    with wire.cancel(1):
        time.sleep(1)
        if not os.environ.get("CONTROL"):
            wire.send(query("SELECT 1"))
        db.thaw(proxy)
        assert failed(answer := wire.reply()) and answer.code == "57014", f"the cancelled statement got {answer}"


case(steps, replicas=0)
