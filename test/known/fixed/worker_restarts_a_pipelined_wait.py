"""Pipelined requests wait 10 s for a primary together, also if their proxy's worker dies meanwhile (P7).

Steps: pause the only node. Send two INSERTs together. Kill the proxy's worker 7 s later. With CONTROL=1 it lives.
Expected: both are refused within 13 s.
Before the fix: the second was refused after about 17 s.
Cause: a checkpoint said how long the first request had waited, and not when the input behind it came.
Versions: 15 and 18
"""

import os
import signal
import time

from lib import Wire, case, failed, need, query, send_signal


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    client, workers = Wire(db.connect()), db.worker_pids()
    db.freeze(db.node_pids(db.primary()))
    time.sleep(2)  # the lease runs out
    began = time.monotonic()
    client.send(query("INSERT INTO t VALUES (1)"), query("INSERT INTO t VALUES (2)"))
    time.sleep(7)
    if not os.environ.get("CONTROL"):
        send_signal(signal.SIGKILL, workers)
    answers, waited = [client.reply(), client.reply()], time.monotonic() - began
    need(all(failed(answer) and answer.code == "57P03" for answer in answers), f"the requests got {answers}")
    assert waited < 13, f"the second request waited {waited:.1f} s"


case(steps, replicas=0)
