"""KILL ends a database's sessions, also those that an upgrade has left in the proxy's old process.

Steps: a session takes an advisory lock. Upgrade its proxy with SIGUSR2. Run KILL and RESUME on the console.
Expected: the session is ended.
Today: it goes on writing.
"""

import os
import signal

from lib import ask, case, failed, need, within


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client = db.connect()
    client.execute("SELECT pg_advisory_lock(7)")
    if not os.environ.get("CONTROL"):
        console = db.connect(dbname="holdfast")
        os.kill(db.proxies[0]["pid"], signal.SIGUSR2)
        need(within(20, lambda: failed(ask(console, "SHOW VERSION"))), "no new process took over")
    for command in "KILL app", "RESUME app":
        need(not failed(answer := db.once(command, dbname="holdfast")), answer)
    answer = ask(client, "INSERT INTO t VALUES (1)")
    assert failed(answer), f"after KILL, the session's write got {answer}"


case(steps)
