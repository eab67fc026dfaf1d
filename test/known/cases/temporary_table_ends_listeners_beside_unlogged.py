"""A switchover that carries unlogged rows keeps listeners and holders of advisory locks, also beside a temporary table.

Steps: an unlogged table has a row. One session listens, one holds an advisory lock, and one has a temporary table. Switch over.
Expected: the first two go on, as they do with no unlogged row.
Today: both get FATAL 08006.
Cause: in the clean shutdown, the third's backend drops its table as it exits. That commit has no marker, so it may have notified or locked.
"""

import time

from lib import ask, case, failed, need, wait_for


def steps(db):
    db.setup("CREATE UNLOGGED TABLE cache AS SELECT 1 AS n")
    sessions = [db.connect() for _ in range(3)]
    for session, sql in zip(sessions, ["LISTEN work", "SELECT pg_advisory_lock(1)", "CREATE TEMP TABLE scratch ()"]):
        session.execute(sql)
    time.sleep(2.5)  # a switchover waits for a younger pin
    wait_for(db.could_switch_over, "the standbys are not ready")
    need((result := db.holdfast("switchover")).returncode == 0, result.stderr)
    lost = [answer for session in sessions[:2] if failed(answer := ask(session, "SELECT 1"))]
    assert not lost, f"the switchover has ended {lost}"


case(steps)
