"""PAUSE returns once the running work can end, though a session waits for an advisory lock (O46).

Steps: a session holds an advisory lock, and one on another proxy waits for it. An operator pauses both proxies, and the holder unlocks.
With CONTROL=1 only the waiter's proxy is paused.
Expected: PAUSE succeeds within 15 s.
Today: the unlock is held, so the waiter's PAUSE fails after a minute.
Cause: holdsUpPause (internal/proxy/relay/operate.go) knows only the waiters of its own proxy.
"""

import os

from lib import ask, background, case, failed, value, wait_for, within


def steps(db):
    holder, waiter, server = db.connect(0), db.connect(1), db.server()
    consoles = [db.connect(proxy, dbname="holdfast") for proxy in (0, 1)]
    holder.execute("SELECT pg_advisory_lock(7)")
    background(ask, waiter, "SELECT pg_advisory_lock(7)")
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_locks WHERE objid = 7 AND NOT granted"), "nobody waits for the lock")
    if not os.environ.get("CONTROL"):
        consoles[0].execute("PAUSE")
    pause = background(ask, consoles[1], "PAUSE")
    background(ask, holder, "SELECT pg_advisory_unlock(7)")
    returned = within(15, pause.done)
    ask(consoles[0], "RESUME")
    assert returned and not failed(pause.result()), "PAUSE has not succeeded 15 s after the holder's unlock was sent"


case(steps, replicas=0)
