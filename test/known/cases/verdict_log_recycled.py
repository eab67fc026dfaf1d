"""An ordinary write that a failover interrupts is replayed or gets 40001, however much was logged while it ran (C5, C8).

Steps: an autocommit INSERT runs for some seconds. Meanwhile other clients log more than wal_keep_size (64MB here), and
checkpoints pass on every node. The primary's server crashes while the INSERT is still running. CONTROL=1 leaves the others' log out.
VARIANT=terminate has pg_terminate_backend in place of the crash.
Expected: the INSERT is acknowledged with its row there once, or gets 40001 (57P01 if terminated) with no row. A primary with all its
standbys serves within a second, and docs/errors.md allows 08007 for want of the log only under Patroni.
Today: 08007 "It may have committed", at once. The agent logs "the log that would settle the commit is no longer kept".
Cause: the marker goes out with the statement, so the search starts at the log's position when the statement was sent
(Doubt.From), and no node keeps the log for requests that are under way.
"""

import os
import time

from lib import ask, background, case, failed, need, value, within


def steps(db):
    db.setup("CREATE TABLE t (x text)", "CREATE TABLE big (x text)", "ALTER TABLE big ALTER x SET STORAGE EXTERNAL")
    writer, other, primary = db.connect(), db.connect(proxy=1), db.server()
    gate = db.server()
    gate.execute("SELECT pg_advisory_lock(7)")  # stands in for a slow statement, and ends with the primary
    answer = background(ask, writer, "INSERT INTO t SELECT pg_advisory_xact_lock(7)::text")
    waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'advisory' AND query LIKE 'INSERT INTO t%'"
    need(within(10, lambda: value(primary, waiting)), "the INSERT did not start")
    for _ in range(3):
        if not os.environ.get("CONTROL"):
            other.execute("INSERT INTO big SELECT repeat('x', 1000000) FROM generate_series(1, 40)")
        primary.execute("CHECKPOINT")
        position = value(primary, "SELECT pg_current_wal_flush_lsn()")
        for node in db.standbys():
            with db.server(node) as standby:
                need(within(20, lambda: value(standby, f"SELECT pg_last_wal_replay_lsn() >= '{position}'")), "a standby lags")
                standby.execute("CHECKPOINT")
    need(not answer.done(), "the INSERT ended early")
    began = time.monotonic()
    if os.environ.get("VARIANT") == "terminate":
        primary.execute(f"SELECT pg_terminate_backend({value(primary, waiting)})")
    else:
        db.fail_over()
    told, took = answer.result(30), time.monotonic() - began
    rows = value(other, "SELECT count(*) FROM t")
    need(took < 9 or not failed(told), "no primary came in time")
    print(f"after {took:.1f} s: {told}; {rows} rows")
    clear = failed(told) and (told.code == "40001" or "administrator command" in told)  # psycopg gives a FATAL no code
    assert rows == 0 and clear or rows == 1 and not failed(told), f"after {took:.1f} s: {told}; {rows} rows"


case(steps, settings={"wal_keep_size": "64MB"})
