"""Whatever lock they wait for, and however they came to it, waiters leave a backend to other work and still run once each.

Steps: on a budget of 12, take a lock directly. Sixteen clients come to wait for it, each with a statement of its own. Others then write elsewhere:
in a block, through the other proxy, as another user, and in another database. Free the lock. That is done for each kind of waiter.
At last, cancel blocks that wait.
Expected: the others succeed, and then so does every waiter, as directly. A block that is cancelled fails.
Before: the waiters had every backend, and the others got 53300.
Versions: 15 and 18
"""

from lib import ask, background, case, failed, value, wait_for

WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
WAITERS, ROW = range(16), "SELECT FROM stock WHERE id = 1 FOR UPDATE"


def alone(session, i):
    session.execute(f"UPDATE stock AS s{i} SET n = n + 1 WHERE id = 1")


def in_block(session, i):
    session.execute("BEGIN")
    session.execute(f"SET LOCAL app.who = 'w{i}'")
    session.execute(f"UPDATE stock AS s{i} SET n = n + %s WHERE id = 1", [1], prepare=True)
    assert value(session, "SHOW app.who") == f"w{i}"
    session.execute("COMMIT")


def in_one_query(session, i):
    session.execute(f"BEGIN; UPDATE stock SET n = n + 1 WHERE id = {i + 2}; SELECT pg_advisory_xact_lock(7); COMMIT")


def without_a_setting(session, i):
    session.execute(f"UPDATE stock AS s{i} SET n = n + 1 WHERE id = 1 AND current_setting('app.other', true) IS NULL")


def same_shape(session, _):
    session.execute("UPDATE stock SET n = n + %s WHERE id = %s", [1, 1])


def steps(db):
    db.setup("CREATE TABLE stock AS SELECT id, 0 AS n FROM generate_series(1, 20) id", "CREATE TABLE other (n int)", "GRANT ALL ON other TO PUBLIC", "CREATE DATABASE second")
    db.setup("CREATE TABLE other (n int)", dbname="second")
    holder, server, waiters = db.server(), db.server(), [db.connect() for _ in WAITERS]
    others = {"the same proxy": db.connect(), "the other proxy": db.connect(proxy=1), "another user": db.connect(**db.role("clerk")), "another database": db.connect(dbname="second")}
    others["the same proxy"].execute("SET app.other = 'x'; SELECT current_setting('app.other')")
    for wait, lock in (alone, ROW), (in_block, ROW), (in_one_query, "SELECT pg_advisory_xact_lock(7)"), (without_a_setting, ROW), (same_shape, ROW):
        before = value(server, "SELECT sum(n) FROM stock")
        holder.execute(f"BEGIN; {lock}")
        waits = [background(wait, session, i) for i, session in zip(WAITERS, waiters)]
        wait_for(lambda: value(server, WAITING) >= 9, f"{wait.__name__}: the waiters did not get the backends")
        for who, session in others.items():
            answers = [ask(session, sql) for sql in ("BEGIN", "INSERT INTO other VALUES (1)", "COMMIT")]
            assert not any(map(failed, answers)), f"{wait.__name__}: {who} got {answers}"
        if wait is same_shape:
            others["the same proxy"].execute("UPDATE stock SET n = n + %s WHERE id = %s", [0, 2])
        holder.execute("ROLLBACK")
        for each in waits:
            assert not each.exception(), f"{wait.__name__}: a waiter got {each.exception()}"
        assert (added := value(server, "SELECT sum(n) FROM stock") - before) == len(waiters), f"{wait.__name__}: {len(waiters)} waiters added {added}"

    before = value(server, "SELECT sum(n) FROM stock")
    holder.execute(f"BEGIN; {ROW}")
    waits = [background(in_block, session, i) for i, session in zip(WAITERS, waiters)]
    wait_for(lambda: value(server, WAITING) >= 9, "the blocks did not get the backends")
    for session in others.values():
        session.execute("BEGIN; INSERT INTO other VALUES (1)")
    for session, each in reversed(list(zip(waiters, waits))):
        wait_for(lambda: session.cancel() or each.done(), "a cancel did not end a wait")
        answers = [each.exception().sqlstate, failed(ask(session, "SELECT 1")), ask(session, "ROLLBACK")]
        assert answers == ["57014", True, "ROLLBACK"], f"a block that was cancelled got {answers}"
    holder.execute("ROLLBACK")
    assert value(server, "SELECT sum(n) FROM stock") == before, "a block that was cancelled has written"


case(steps, backends=12, replicas=0)
