"""A call that has committed is never run again, also if its function is redefined to write and then back while it runs (P3).

Steps: a read on the primary waits before and after it calls step(). Meanwhile step() is redefined, on a direct
connection, to insert a row, and after its call back again. The call commits, and the primary dies before it replies.
Expected: the first run's answer, or 08007.
Today: the call is taken for a read and runs again. It says that it wrote no row, and there is one.
"""

from lib import ask, background, case, failed, need, within

STEP = "CREATE OR REPLACE FUNCTION step() RETURNS int LANGUAGE plpgsql AS $$ BEGIN {} END $$"
READS, WRITES = STEP.format("RETURN 0;"), STEP.format("INSERT INTO t VALUES (1); RETURN 1;")


def steps(db):
    def waiting(condition):
        find = f"SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND {condition}"
        need(within(3, lambda: ask(server, find)), f"no backend with {condition}")
        return ask(server, find)

    db.setup("CREATE TABLE t (n int)", "CREATE TABLE first ()", "CREATE TABLE second ()", READS,
             """CREATE FUNCTION job() RETURNS int LANGUAGE plpgsql AS $$ DECLARE written int; BEGIN
                PERFORM pg_is_in_recovery(); PERFORM FROM first; written := step(); PERFORM FROM second; RETURN written; END $$""")
    client, server, first, second = db.connect(), db.server(), db.server(), db.server()
    first.execute("BEGIN; LOCK first")
    second.execute("BEGIN; LOCK second")
    call = background(ask, client, "SELECT job()")
    backend = waiting("wait_event = 'relation'")
    first.execute(f"{WRITES}; COMMIT")
    waiting(f"pid = {backend} AND backend_xid IS NOT NULL")
    server.execute(READS)

    senders = db.stall_replication()
    second.execute("ROLLBACK")
    waiting(f"pid = {backend} AND wait_event = 'SyncRep'")
    db.freeze([backend])
    db.thaw(senders)
    server.execute("CREATE TABLE later ()")  # so the standbys have the call's commit too
    db.stalled = db.status()
    db.fail_over([backend])

    told, rows = call.result(), db.once("SELECT count(*) FROM t")
    need(not failed(rows), rows)
    assert getattr(told, "code", None) == "08007" or told == rows, f"the call said that it wrote {told} rows, and wrote {rows}"


case(steps)
