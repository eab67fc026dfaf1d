"""A cancel request works through any proxy of the fleet (W6).

Steps: a proxy pauses for 3 s. Meanwhile its client sends an INSERT of 30 s, and 2 s later cancels it through the other proxy, as behind a balancer.
With CONTROL=1 the cancel goes to the paused proxy.
Expected: 57014. A statement that is sent 0.3 s after a cancel is spared, though its client has not waited for that to end.
Without the fix: the INSERT runs and commits.
Cause: CancelBegunBy (internal/proxy/relay/cancel.go) spares a request that began after the cancel came, and work.began is when the proxy read the
request, not when that reached its socket. It also drops a cancel for a session whose input is yet to be read. Starvation does the same as a pause.
"""

import os
import time

from lib import KeyedWire, case, failed, query


def spares_the_next(db, wire, proxy):
    db.freeze(proxy)
    with wire.cancel(1) as cancel:
        time.sleep(0.3)
        wire.send(query("SELECT pg_sleep(1)"))
        cancel.recv(1)
    db.thaw(proxy)
    return not failed(wire.reply())


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    wire, proxy = KeyedWire(db), db.proxy_pids()
    # A cancel counts from when its proxy passes it on, which on a slow machine can be after the statement.
    assert any(spares_the_next(db, wire, proxy) for _ in range(20)), "each of 20 cancels hit the statement that followed it"
    db.freeze(proxy)
    time.sleep(0.05)
    wire.send(query("INSERT INTO t SELECT pg_sleep(30)::text"))
    time.sleep(2)
    with wire.cancel(0 if os.environ.get("CONTROL") else 1):
        time.sleep(1)
        db.thaw(proxy)
        assert failed(answer := wire.reply()) and answer.code == "57014", f"the cancelled statement got {answer}"


case(steps)
