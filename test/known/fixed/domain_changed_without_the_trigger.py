"""A statement goes by a domain's new check at once, also without the event trigger.

Steps: a direct connection gives a domain a check that changes work_mem. At once a session casts to it, and then changes backends.
Expected: the session has the new value, as directly.
Before: it has the old one, if the cast came within about 0.1 s.
Cause: only the agent's next poll finds a change to a type alone.
"""

import time

from lib import ask, case, failed, need, refused, within


def steps(db):
    server = db.server()
    server.execute("ALTER ROLE ALL SET holdfast.event_trigger = off")
    need(within(20, lambda: ask(server, "SELECT count(*) FROM pg_event_trigger") == 0), "the trigger stayed")  # DDL beside its drop can fail
    db.setup(*(f"CREATE DOMAIN size{i} AS text" for i in range(5)))
    for i in range(5):
        session = db.connect()
        time.sleep(1)
        session.execute(f"SELECT '9MB'::size{i}, txid_current()")
        server.execute(f"ALTER DOMAIN size{i} ADD CHECK (set_config('work_mem', value, false) IS NOT NULL)")
        if not failed(ask(session, f"SELECT '9MB'::size{i}, txid_current()")):
            got = db.everywhere(session, "SHOW work_mem")
            assert all(answer == "9MB" or refused(answer) for answer in got), f"in place of 9MB it got {got}"


case(steps, direct=True)
