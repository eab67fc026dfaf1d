"""A lock's waiter ends by its timeout, wherever that was set, and one with a statement_timeout still leaves its backend to others.

Steps: on a budget of 6, a row stays locked. Clients with each kind of timeout come to wait for it, while others want every backend.
Then eight with a long statement_timeout wait, another client writes elsewhere, and the row is freed.
Expected: a waiter whose timeout only the server can keep waits there until it gets the server's error. The other write succeeds, and then all eight do.
Before: each was cancelled and run again with all of its timeout.
"""

from lib import ask, background, case, failed, value, wait_for, within

WRITE = "UPDATE stock SET n = n + 1"
WAITERS = "SELECT array(SELECT pid || ' ' || query_start FROM pg_stat_activity WHERE wait_event_type = 'Lock')"
# What comes first, the statement that waits, and its error.
FORMS = [
    ("SET lock_timeout = '4s'", WRITE, "55P03"),
    ("BEGIN; SET LOCAL statement_timeout = '4s'", WRITE, "57014"),
    ("SELECT 1", "SELECT take()", "55P03"),
]


def steps(db):
    db.setup("CREATE TABLE stock AS SELECT 0 AS n", "CREATE TABLE other (n int)", f"CREATE FUNCTION take() RETURNS void LANGUAGE sql SET lock_timeout = '4s' AS '{WRITE}'")
    holder, server, others = db.server(), db.server(), [db.connect() for _ in range(8)]
    holder.execute(f"BEGIN; {WRITE}")
    for first, sql, code in FORMS:
        waiter, runs = db.connect(), set()
        waiter.execute(first)
        answer = background(ask, waiter, sql)
        wait_for(lambda: answer.done() or value(server, WAITERS), "it did not wait")
        crowd = [background(ask, session, f"INSERT INTO other AS o{i} SELECT 1 FROM pg_sleep(1)") for i, session in enumerate(others)]
        within(30, lambda: runs.update(value(server, WAITERS)) or answer.done())
        assert answer.result(0).code == code and len(runs) <= 1, f"after '{first}', '{sql}' ran {len(runs)} times and got {answer.result(0)}"
        ask(waiter, "ROLLBACK")
        for each in crowd:
            each.result(30)

    patient = [db.connect(options="-c statement_timeout=60s") for _ in range(8)]
    waits = [background(ask, session, f"UPDATE stock AS s{i} SET n = n + 1") for i, session in enumerate(patient)]
    wait_for(lambda: len(value(server, WAITERS)) >= 4, "the waiters did not get the backends")
    answers = [ask(session, "BEGIN; INSERT INTO other VALUES (1)") for session in others[:2]]
    assert not any(map(failed, answers)), f"other writes got {answers}"
    holder.execute("ROLLBACK")
    assert (answers := {each.result(30) for each in waits}) == {"UPDATE 1"}, f"the waiters got {answers}"


case(steps, direct=True, backends=6, replicas=0)
