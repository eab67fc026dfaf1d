"""Sessions that wait for an advisory lock do not keep its holder from working.

Steps: on a budget of 4, one instance takes a migration's advisory lock, and 15 more wait for it. The holder
then makes a table on a second connection, as migration tools do.
Expected: the table is made, as directly.
Today: the waiters have every backend, and the holder gets 53300.
"""

import time

from lib import ask, background, case, failed, need

LOCK = "SELECT pg_advisory_lock(7)"


def steps(db):
    holder, worker = db.connect(), db.connect()
    need(not failed(taken := ask(holder, LOCK)), taken)
    waiters = [background(ask, db.connect(), f"{LOCK}, pg_advisory_unlock(7)") for _ in range(15)]
    time.sleep(1)
    made = ask(worker, "CREATE TABLE t ()")
    holder.execute("SELECT pg_advisory_unlock(7)")
    errors = {answer for waiter in waiters if failed(answer := waiter.result())}
    assert not failed(made) and not errors, f"the holder got {made}, and the waiters {errors}"


case(steps, direct=True, backends=4)
