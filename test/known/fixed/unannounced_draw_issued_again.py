"""No two clients are shown the same value of a sequence across a failover, also if DDL that bypassed the event trigger made the draw.

Steps: a direct connection disables the event trigger, and gives a column a nextval default. Replication stalls, and the primary's agent
stands still for a moment, so that its poll does not find the change. A block inserts a row and asks for its id. Fail over. Another client draws.
Expected: the values differ, or the first client gets an error in place of its value.
Before: both are given 1.
Cause: a block was checked for such DDL only at its end, so its rows did not wait for the quorum to have the draw.
"""

import time

from lib import ask, background, case, failed, need, value, wait_for


def parent(pid):
    return int(open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[1])


def steps(db):
    db.setup("CREATE SEQUENCE ids", "CREATE TABLE t (id int8)")
    client, primary = db.connect(), db.server()
    agent = [parent(parent(db.postmaster(db.primary())))]  # the gate on the log is between them
    for sql in "BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO t DEFAULT VALUES RETURNING id", "COMMIT AND CHAIN", "SELECT 1":
        client.execute(sql)
    senders = db.stall_replication()
    db.freeze(agent)
    primary.execute("""SET synchronous_commit = local; ALTER EVENT TRIGGER holdfast_ddl_end DISABLE;
        ALTER TABLE t ALTER id SET DEFAULT nextval('ids'); ALTER EVENT TRIGGER holdfast_ddl_end ENABLE ALWAYS""")
    draw = background(ask, client, "INSERT INTO t DEFAULT VALUES RETURNING id")
    time.sleep(0.1)
    db.thaw(agent)
    time.sleep(0.4)
    wait_for(lambda: value(primary, "SELECT is_called FROM ids"), "the insert did not draw")
    db.fail_over(senders)
    first, second = draw.result(), db.once("SELECT nextval('ids')", proxy=1)
    need(not failed(second), second)
    assert failed(first) or second != first, f"both clients were given {second}"


case(steps)
