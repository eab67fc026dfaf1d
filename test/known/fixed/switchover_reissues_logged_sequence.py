"""A logged sequence never gives a value twice, also if an unlogged table owns it.

`holdfast assess` recommends ALTER SEQUENCE ... SET LOGGED for such a table, and pg_upgrade from 14 leaves them all so.

Steps: an unlogged table of jobs has a serial id whose sequence is logged. Add jobs, and record each id in an ordinary table.
Switch over. Add and record five more. Crash the primary, and add three more.
Expected: no id comes twice. With CONTROL=1 there is no switchover.
Before: the ids are 1 to 7 and then 3, 4 and 5, although those had been committed to the ordinary table, which gives 23505.
"""

import os

from lib import ask, case, need, value, wait_for


def steps(db):
    db.setup("CREATE UNLOGGED TABLE jobs (id bigserial PRIMARY KEY)", "ALTER SEQUENCE jobs_id_seq SET LOGGED",
             "CREATE TABLE done (id bigint PRIMARY KEY)")
    db.server().execute("CHECKPOINT")  # or the ALTER SEQUENCE itself might be blamed
    session, ids = db.connect(), []

    def add(jobs):
        for _ in range(jobs):
            ids.append(value(session, "INSERT INTO jobs DEFAULT VALUES RETURNING id"))
            ask(session, f"INSERT INTO done VALUES ({ids[-1]})")

    add(2)
    if not os.environ.get("CONTROL"):
        wait_for(db.could_switch_over, "the standbys are not ready")
        result = db.holdfast("switchover")
        need(result.returncode == 0, result.stderr)
        wait_for(db.could_switch_over, "the old primary did not follow")
    add(5)
    db.fail_over()
    add(3)
    assert len(set(ids)) == len(ids), f"the sequence gave {ids}"


case(steps)
