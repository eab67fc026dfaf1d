"""A cancel that reaches the proxy after its statement stops that statement.

Steps: for over 1 s the packets from a proxy to one backend are lost. In that time a block sends a DO of 30 s that handles query_canceled, and cancels it.
With CONTROL=1 no packet is lost.
Expected: 57014.
Before the fix: the DO ran to its end.
Cause: the signal overtook the statement, and the server dropped it. Code that may trap one gets no second (internal/proxy/relay/cancel.go).
"""

import os
import subprocess
import time

from lib import ask, background, begin_write, case, failed, isolate, shell, value, wait_for

CODE = "DO $$ BEGIN PERFORM pg_sleep(seconds) FROM delay; EXCEPTION WHEN query_canceled THEN RAISE; END $$"


def steps(db):
    db.setup("CREATE TABLE delay (seconds int)")
    app = db.connect()
    begin_write(app)
    app.execute(CODE)
    app.execute("INSERT INTO delay VALUES (30)")
    if not os.environ.get("CONTROL"):
        port = value(db.server(), "SELECT client_port FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL")
        shell(f"nft 'table ip lossy {{ chain in {{ type filter hook input priority 0; tcp sport {port} meta length > 80 counter; tcp sport {port} drop; }}; }}'")
    answer = background(ask, app, CODE)
    if os.environ.get("CONTROL"):
        time.sleep(0.5)
    else:
        wait_for(lambda: b"packets 0 " not in subprocess.check_output(["nft", "list", "table", "ip", "lossy"]), "the DO was not sent")
    app.cancel()
    time.sleep(1)
    shell("nft add table ip lossy && nft delete table ip lossy")  # of this case's own network namespace
    assert failed(answer.result()), f"the cancelled statement gave {answer.result()}"


isolate("--net")
case(steps, replicas=0)
