"""NOLOGIN ends no session that exists.

Steps: a role's session runs a statement. The role is given NOLOGIN. Another proxy's clients use every backend until the role has none, for up to 60 s. Then the session writes.
Expected: the write succeeds, as it does on a direct connection.
Today: the session gets FATAL 08006 "the server no longer admits it", with no fault anywhere.
Cause: a proxy that is over its share closes the role's last backend, and the server refuses the login for a new one (refused, in internal/relay/lookup.go).
With CONTROL=1 the role keeps LOGIN.
"""

import os

from lib import ask, background, case, failed, within


def steps(db):
    session = db.connect(**db.role("clerk"))
    session.execute("SELECT pg_current_xact_id()")
    if not os.environ.get("CONTROL"):
        db.setup("ALTER ROLE clerk NOLOGIN")
    server = db.server()

    def work(other):
        for _ in range(10):
            ask(other, "SELECT pg_current_xact_id(), pg_sleep(0.02)")
        other.close()

    def crowded_out():
        for client in [background(work, db.connect(proxy=1)) for _ in range(16)]:
            client.result()
        return ask(server, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'clerk'") == 0

    within(60, crowded_out)
    answer = ask(session, "SELECT pg_current_xact_id()")
    assert not failed(answer), f"the session got {answer}"


case(steps, backends=8)
