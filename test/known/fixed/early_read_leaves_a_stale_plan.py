"""A new session's reads see an acknowledged commit, also through a function that the planner folds (P6, J1, G4).

Steps: rate() reads a table of settings and is labelled IMMUTABLE, as is often done for the planner's sake. price() calls it. Directly, a session
keeps the value of its first call. A client changes the rate through the other proxy, while the standbys' replay is paused for 4 ms.
Once that is acknowledged, a session that has never called price() does so four times. That is done up to 40 times. With CONTROL=1 the label is STABLE.
Expected: the new rate each time, as directly.
Before: in about half of the turns the session gets the old rate, each time or in turn with the new one, as the two standbys answer.
Cause: a quick read is sent to a standby before it is known to be fresh (internal/proxy/relay/proof/read.go, Hope). If it was too early, its reply is
dropped and it runs again (fresh.go, checkFresh), but the plan that it made of the old rows stays. reuse/plans.go, Admit, discards
no plan that only this session has made, so the second run and all later ones on that backend go by it.
"""

import os
import threading
import time

from lib import case, value


def steps(db):
    db.setup("CREATE TABLE rates AS SELECT 0 AS n",
             f"CREATE FUNCTION rate() RETURNS int {'STABLE' if os.environ.get('CONTROL') else 'IMMUTABLE'} LANGUAGE sql AS 'SELECT n FROM rates'",
             "CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN rate(); END $$")
    replayers = [pid for node in db.standbys() for pid in db.processes(node, "backend_type = 'startup'")]
    writer, earlier = db.connect(proxy=1), db.connect()
    for _ in range(10):  # the proxy opens its backends on the standbys
        value(earlier, "SELECT price()")
        time.sleep(0.05)
    for turn in range(5 if db.direct else 40):
        with db.connect() as reader:
            value(reader, "SELECT 1")
            time.sleep(0.2)
            db.freeze(replayers)
            rate = value(writer, "UPDATE rates SET n = n + 1 RETURNING n")
            resume = threading.Timer(0.004, db.thaw, [replayers])
            resume.start()
            seen = []
            for _ in range(4):
                seen.append(value(reader, "SELECT price()"))
                time.sleep(0.03)
            resume.join()
        assert seen == [rate] * 4, f"turn {turn}: after the rate became {rate}, a new session read {seen}"


case(steps, direct=True)
