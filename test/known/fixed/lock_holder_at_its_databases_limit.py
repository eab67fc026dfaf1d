"""A session keeps its advisory lock across a crash although its database is at its CONNECTION LIMIT.

Steps: the only client of a database with a limit of 1 takes a lock. The primary crashes. With CONTROL=1 the limit is 10.
Expected: its unlock returns true.
Before: FATAL 08006, and all other work in the cluster waited 1 s for that claim.
Cause: the agent's connection that keeps the lock for the holder had the place that the holder's backend needed.
"""

import os

from lib import ask, case


def steps(db):
    db.setup(f"CREATE DATABASE small CONNECTION LIMIT {10 if os.environ.get('CONTROL') else 1}")
    holder = db.connect(**db.role("worker"), dbname="small")
    holder.execute("SELECT pg_advisory_lock(1)")
    db.fail_over()
    answer = ask(holder, "SELECT pg_advisory_unlock(1)")
    assert answer is True, f"the unlock got {answer}"


case(steps)
