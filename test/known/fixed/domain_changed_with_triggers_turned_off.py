"""A statement goes by a domain's new check at once, also if a superuser has turned event triggers off for that change.

Steps: a direct session sets event_triggers off, and gives a domain a check that changes work_mem. At once another session casts to it,
and then changes backends. That is tried five times. With CONTROL=1 event triggers stay on.
Expected: the session has the new value, as directly.
Before: it had the old one, if the cast came within about 0.1 s.
Cause: nothing shows a proxy that one session skips the trigger, and only the agent's next poll found a change to a type alone.
"""

import os
import time

from lib import ask, case, failed, need_version, refused


def steps(db):
    server = db.server()
    server.execute(f"SET event_triggers = {'on' if os.environ.get('CONTROL') else 'off'}")
    db.setup(*(f"CREATE DOMAIN size{i} AS text" for i in range(5)))
    for i in range(5):
        session = db.connect()
        time.sleep(1)
        session.execute(f"SELECT '9MB'::size{i}, txid_current()")
        server.execute(f"ALTER DOMAIN size{i} ADD CHECK (set_config('work_mem', value, false) IS NOT NULL)")
        if not failed(ask(session, f"SELECT '9MB'::size{i}, txid_current()")):
            got = db.everywhere(session, "SHOW work_mem")
            assert all(answer == "9MB" or refused(answer) for answer in got), f"in place of 9MB it got {got}"


case(steps, direct=True, before=lambda: need_version(17))
