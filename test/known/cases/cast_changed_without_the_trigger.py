"""A statement goes by a new cast between built-in types at once, also without the event trigger.

Steps: a direct connection gives such a cast a function that changes work_mem. At once a session uses it, and then changes backends.
Expected: the session has the new value, as directly.
Today: it has the old one, if it used the cast within about 0.1 s.
"""

import time

from lib import ask, case, failed, refused, wait_for


def steps(db):
    server, targets = db.server(), ["point", "line", "box", "circle", "polygon"]
    server.execute("ALTER ROLE ALL SET holdfast.event_trigger = off")
    for target in targets:
        db.setup(f"CREATE FUNCTION plain_{target}(int) RETURNS {target} LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$",
                 f"CREATE FUNCTION tuning_{target}(int) RETURNS {target} LANGUAGE plpgsql AS $$ BEGIN SET work_mem = '9MB'; RETURN NULL; END $$",
                 f"CREATE CAST (int AS {target}) WITH FUNCTION plain_{target}")
    wait_for(lambda: ask(server, "SELECT count(*) FROM pg_event_trigger") == 0, "the trigger stayed")
    for target in targets:
        session, use, drop = db.connect(), f"SELECT 1::{target}, txid_current()", f"DROP CAST (int AS {target})"
        time.sleep(1)
        session.execute(use)
        server.execute(f"{drop}; CREATE CAST (int AS {target}) WITH FUNCTION tuning_{target}")
        if not failed(ask(session, use)):
            got = db.everywhere(session, "SHOW work_mem")
            assert all(answer == "9MB" or refused(answer) for answer in got), f"in place of 9MB it got {got}"
        server.execute(drop)


case(steps, direct=True, replicas=0)
