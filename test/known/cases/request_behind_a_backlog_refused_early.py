"""Pipelined requests wait for a primary side by side, each from its arrival (P7).

Steps: the only node is frozen. A client sends 280 INSERTs of 1 KB at once, each with its Sync, and 5 s later one more. With CONTROL=1 it first sends 60.
Expected: the last is refused only after it has waited.
Today: it gets 57P03 with the others, after half of its time. It has had no effect.
Cause: a session stops reading after 256 KiB, and NoteArrival (internal/proxy/relay/deadline/arrivals.go) dates all that its socket then holds from that moment.
"""

import os
import time

from lib import SYNC, Wire, background, bind, case, execute, failed, parse


def steps(db):
    db.setup("CREATE TABLE t (v text)")
    client, pids = Wire(db.connect()), db.node_pids(db.primary())
    request, count = parse(f"INSERT INTO t VALUES ('{'x' * 1000}')") + bind() + execute() + SYNC, 60 if os.environ.get("CONTROL") else 280
    db.freeze(pids)
    time.sleep(2)
    background(client.send, request * count).result()
    time.sleep(5)
    sent = time.monotonic()
    client.send(request)
    answer, waited = [client.reply() for _ in range(count + 1)][-1], time.monotonic() - sent
    assert not failed(answer) or waited > 8.5, f"the last request got {answer[:5]} after {waited:.1f} s"


case(steps, replicas=0)
