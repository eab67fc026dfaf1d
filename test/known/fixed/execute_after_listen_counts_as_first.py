"""On PostgreSQL 18, the second Execute of a batch is in a transaction block, whatever the first was (W1, W5).

Steps: with one Sync, LISTEN or UNLISTEN, and then LOCK TABLE or VACUUM.
Expected: as directly. LOCK succeeds, and VACUUM gets 25001.
Before: LOCK gets 25P01, and VACUUM runs.
Cause: the proxy answers the first itself, and the backend takes the next Execute for the batch's first.
"""

from lib import SYNC, Wire, bind, case, execute, need_version, parse


def steps(db):
    db.setup("CREATE TABLE t (id int)")
    for first in "UNLISTEN *", "LISTEN news":
        for second, expected in ("LOCK TABLE t", "LOCK"), ("VACUUM t", "25001"):
            answer = Wire(db.connect()).ask(*[parse(sql) + bind() + execute() for sql in (first, second)], SYNC)
            assert answer.startswith(expected), f"after {first}, {second} gives {answer}"


case(steps, direct=True, before=lambda: need_version(18))
