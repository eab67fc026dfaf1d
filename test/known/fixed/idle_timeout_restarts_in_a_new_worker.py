"""idle_session_timeout counts from the session's last request, though the worker dies.

Steps: a session sets it to 12 s. After 9 s its proxy's worker is killed. With CONTROL=1 it is not.
Expected: the session has ended after 18 s.
Before: it still answered.
Cause: a checkpoint (internal/proxy/relay/takeover/times.go) did not say since when a session had been idle.
"""

import os
import signal
import time
from pathlib import Path

from lib import ask, case, failed, send_signal


def steps(db):
    session = db.connect()
    worker = [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()]
    session.execute("SET idle_session_timeout = '12s'")
    time.sleep(9)
    if not os.environ.get("CONTROL"):
        send_signal(signal.SIGKILL, worker)
    time.sleep(9)
    assert failed(ask(session, "SELECT 1")), "the session still answers after 18 s"


case(steps, replicas=0)
