"""NOLOGIN ends no session that exists.

Steps: a role's session runs a statement. The role is given NOLOGIN. More roles than there are backends each open a block, until the first has none. Then the session writes.
Expected: the write succeeds, as it does on a direct connection.
Today: the session gets FATAL 08006 "the server no longer admits it", with no fault anywhere.
Cause: the proxy closes the role's last backend for those who wait, and the server refuses the login for a new one (refused, in internal/proxy/relay/lookup.go).
With CONTROL=1 the role keeps LOGIN.
"""

import os
import threading

from lib import ask, background, begin_write, case, failed, wait_for


def steps(db):
    session = db.connect(**db.role("clerk"))
    session.execute("SELECT pg_current_xact_id()")
    if not os.environ.get("CONTROL"):
        db.setup("ALTER ROLE clerk NOLOGIN")
    server, gone = db.server(), threading.Event()

    def work(other):
        begin_write(other)
        gone.wait()
        other.close()

    others = [background(work, other) for other in [db.connect(**db.role(f"other{i}")) for i in range(9)]]
    wait_for(lambda: ask(server, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'clerk'") == 0, "the role has kept a backend")
    gone.set()
    for other in others:
        other.result()
    answer = ask(session, "SELECT pg_current_xact_id()")
    assert not failed(answer), f"the session got {answer}"


case(steps, backends=8)
