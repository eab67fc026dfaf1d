"""An automatic ANALYZE just before a crash ends no listener and no holder of an advisory lock, and no notification passes for one.

Steps: the backend that listens for a proxy is stopped, and a holder is in a block, so neither gives a sign of life. Autovacuum analyzes a table. The primary crashes.
Then twice more, but a client's DO block runs ANALYZE, notifies and commits. It begins after the listener's last sign of life, and then before it.
Expected: the first time both go on. Afterwards the listener has the notification, or gets 08006.
Before the fix: both got 08006 the first time.
Cause: any commit without a marker was taken for a direct connection's (Claim.Judge, in internal/shared/control/claim.go).
Versions: 15 and 18
"""

from lib import ask, background, case, failed, need, stalled_listener, wait_for

CALL = "DO $$BEGIN PERFORM FROM gate; COMMIT; ANALYZE t; NOTIFY news, 'call'; COMMIT; END$$"


def analyzes(db):
    return ask(db.server(), "SELECT autoanalyze_count FROM pg_stat_user_tables WHERE relname = 't'")


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE gate ()")
    holder = db.connect()
    for sql in "SELECT pg_advisory_lock(1)", "BEGIN", "SELECT 1":
        holder.execute(sql)
    listener, _ = stalled_listener(db)
    db.setup("INSERT INTO t SELECT generate_series(1, 1000)", proxy=1)
    wait_for(lambda: analyzes(db), "autovacuum did not analyze the table")
    db.setup("INSERT INTO t VALUES (0)", proxy=1)  # so that the standbys have that
    db.fail_over()
    answers = [ask(listener, "SELECT 1"), ask(holder, "SELECT pg_advisory_unlock(1)")]
    assert answers == [1, True], f"the listener and the holder got {answers}"

    for begins_first in False, True:
        for session in listener, holder:
            session.close()
        wait_for(db.healthy, "the old primary did not come back")
        holder, caller = db.connect(proxy=1), db.connect(proxy=1)
        if begins_first:
            holder.execute("BEGIN; LOCK gate")
            call = background(ask, caller, CALL)
            wait_for(lambda: db.processes(db.primary(), "wait_event_type = 'Lock'"), "the call does not wait")
            db.setup("INSERT INTO t VALUES (0)")
        listener, heard = stalled_listener(db)
        ask(holder, "ROLLBACK")
        need(not failed(answer := call.result() if begins_first else ask(caller, CALL)), f"the call got {answer}")
        db.fail_over()
        answer = ask(listener, "SELECT 1")
        assert failed(answer) or heard == ["call"], f"the listener got {answer}, and had heard {heard}"


case(steps, settings={"autovacuum_naptime": "1s"})
