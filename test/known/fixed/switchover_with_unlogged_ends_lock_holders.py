"""Holders of session advisory locks go on after a switchover, also if the database has an unlogged table.

Steps: an unlogged table has rows. 30 idle sessions hold an advisory lock each. Switch over, up to 15 times in 45 s, and ping them
each time. Nothing connects to a server directly. With CONTROL=1 the table is logged.
Expected: every session goes on, and its unlock returns true.
Before: at some switchovers they get FATAL 08006 for their locks. The proxy logs "a transaction has committed on a direct connection".
"""

import os
import time

from lib import ask, case, failed, wait_for


def steps(db):
    db.setup(f"CREATE {'' if os.environ.get('CONTROL') else 'UNLOGGED'} TABLE cache AS SELECT generate_series(1, 100) AS id")
    holders = [db.connect(proxy=key % 2) for key in range(30)]
    for key, holder in enumerate(holders):
        holder.execute(f"SELECT pg_advisory_lock({key})")
    deadline = time.monotonic() + 45
    for turn in range(1, 16):
        wait_for(lambda: db.healthy() and db.holdfast("switchover").returncode == 0, "the switchover was refused")
        lost = [answer for holder in holders if failed(answer := ask(holder, "SELECT 1"))]
        assert not lost, f"switchover {turn} ends {len(lost)} of 30 holders: {lost[0]}"
        if time.monotonic() > deadline:
            break
    assert all(ask(holder, f"SELECT pg_advisory_unlock({key})") is True for key, holder in enumerate(holders)), "a lock is gone"


case(steps, backends=120)
