"""A write that statement_timeout or a cancel has stopped is not started afresh, also if its function gives that another SQLSTATE.

Steps: a function may make a custom setting, and turns query_canceled into an error of its own. Other sessions have made
that setting. A new session calls it with statement_timeout = 1 s, while a row that it needs is locked for 1.5 s.
Another calls it in a block and cancels it.
Expected: the function's own error both times, nothing is written, and the block's COMMIT gives ROLLBACK.
Before: the timed-out call runs again and commits. The cancelled one gets 57014, and so does its COMMIT.
Cause: the proxy ran such a failed call again, and knew a timeout or a cancel only by the SQLSTATE.
"""

from lib import *


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 0 AS n", """
        CREATE FUNCTION job(login boolean) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN
            IF login THEN PERFORM set_config('app.who', 'x', false); RETURN 0; END IF;
            UPDATE t SET n = n + 1;
            RETURN 1;
        EXCEPTION WHEN query_canceled THEN RAISE EXCEPTION 'job stopped';
        END $$""")

    def call(first, then):
        others = [db.connect() for _ in range(6)]
        for sql in "BEGIN; SELECT job(true)", "COMMIT":
            for other in others:
                other.execute(sql)
        others[0].execute("BEGIN; SELECT FROM t FOR UPDATE")
        session, server = db.connect(), db.server()
        session.execute(first)
        answer = background(ask, session, "SELECT job(false)")
        wait_for(lambda: answer.done() or value(server, "SELECT count(*) FROM pg_locks WHERE NOT granted"), "the call does not wait")
        time.sleep(1.5)
        then(session, answer)
        others[0].execute("ROLLBACK")
        return answer.result(), ask(session, "COMMIT"), ask(session, "SELECT n FROM t")

    got = [call("SET statement_timeout = '1s'", lambda *_: None), call("BEGIN", lambda session, answer: (session.cancel(), within(PATIENCE, answer.done)))]
    assert got == [("P0001: job stopped", "COMMIT", 0), ("P0001: job stopped", "ROLLBACK", 0)], f"the call, COMMIT and n gave {got}"


case(steps, direct=True)
