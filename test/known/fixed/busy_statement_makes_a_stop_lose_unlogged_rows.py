"""A restart of the primary's agent holds clients only briefly and keeps unlogged tables, whatever statement is running (switchover.md, upgrades.md, P7).

Steps: an unlogged table has 1,000 rows. A client of a proxy runs a statement that computes for minutes and looks for no interrupt, as code in libxml2, PostGIS or
PL/Python can. It touches no table. Send SIGTERM to the primary's agent, while another client inserts into a logged table.
HOW=switchover runs the statement on a direct connection, and switches over. CONTROL=1 makes the statement pg_sleep.
Expected: the other client gets no error, and the rows are there. The stop may be put off, and the switchover refused.
Before the fix: nothing is served for a minute, clients get 57P03, and the table is then emptied.
Cause: the clean shutdown begins with no proof that the sessions will end, and cannot be taken back. It waits for that one for shelvePatience, and then kills the server.
"""

import os
import signal
import time

from lib import ask, background, case, failed, send_signal, wait_for

BUSY = "pg_sleep(300)" if os.environ.get("CONTROL") else "strpos(repeat('a', 10000000), 'b' || repeat('a', 100000))"


def steps(db):
    db.setup("CREATE UNLOGGED TABLE cache AS SELECT generate_series(1, 1000) AS n", "CREATE TABLE orders (note text)")
    wait_for(db.could_switch_over, "no standby could take over")
    primary, client, direct = db.primary(), db.connect(), os.environ.get("HOW") == "switchover"
    background(ask, db.server() if direct else db.connect(proxy=1), f"SELECT pg_current_xact_id(), {BUSY}")
    wait_for(lambda: db.processes(primary, "query LIKE 'SELECT pg_current_xact_id(), %' AND state = 'active'"), "the statement did not begin")
    db.cleanup.callback(send_signal, signal.SIGKILL, db.processes(primary, "query LIKE 'SELECT pg_current_xact_id(), %' AND state = 'active'"))
    if direct:
        background(db.holdfast, "switchover")
    else:
        send_signal(signal.SIGTERM, [db.nodes[primary]["agent_pid"]])
    began, errors = time.monotonic(), []
    while time.monotonic() < began + (80 if errors else 35):
        if failed(answer := ask(client, "INSERT INTO orders VALUES ('one')")):
            errors.append(answer)
        elif errors or db.status().get("primary") not in (primary, None, ""):
            break
        time.sleep(0.2)
    took, rows = time.monotonic() - began, db.once("SELECT count(*) FROM cache")
    assert not errors and rows == 1000, f"in {took:.0f} s the client got {len(errors)} errors {set(errors)}, and {rows} of 1000 rows are left"


case(steps)
