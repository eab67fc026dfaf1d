"""A block that gives its backend up while it has only made settings goes on as if it had kept it.

Steps: on a budget of 4, open more idle blocks than that, each with settings of another form. Then have each show its setting, and end it.
Expected: each has its settings and its options in the block, and afterwards what its end leaves, as directly. A block that has a snapshot or a lock keeps those.
Before: the fifth got 53300.
Versions: 15 and 18
"""

from lib import ask, background, begin_write, case, failed, value, wait_for

# What opens the block, a setting, its value there, the end, and its value afterwards.
FORMS = [
    (["BEGIN", "SET search_path TO shop"], "search_path", "shop", "COMMIT", "shop"),
    (["BEGIN", "SET search_path TO shop"], "search_path", "shop", "ROLLBACK", '"$user", public'),
    (["BEGIN; SET LOCAL work_mem = '7MB'; SET LOCAL app.tenant = 'a'"], "app.tenant", "a", "COMMIT", ""),
    (["BEGIN", "SET TIME ZONE 'Asia/Tokyo'", "SET statement_timeout = '1min'"], "TimeZone", "Asia/Tokyo", "COMMIT", "Asia/Tokyo"),
    (["BEGIN", "SET ROLE clerk"], "role", "clerk", "COMMIT", "clerk"),
    (["BEGIN", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"], "transaction_isolation", "serializable", "COMMIT", "read committed"),
    (["BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SET lock_timeout = '1min'", "RESET lock_timeout"], "transaction_read_only", "on", "COMMIT", "off"),
    (["BEGIN", "SET application_name = 'a'", "SAVEPOINT s", "SET application_name = 'b'"], "application_name", "b", "ROLLBACK TO s; COMMIT", "a"),
    (["BEGIN", "SET search_path TO shop", "SHOW TRANSACTION ISOLATION LEVEL"], "search_path", "shop", "COMMIT", "shop"),
]


def steps(db):
    db.role("clerk")
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE locked (n int)")
    reader, locker, server = db.connect(), db.connect(), db.server()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET work_mem = '7MB'; SELECT 1")
    locker.execute("BEGIN; SET work_mem = '7MB'; LOCK locked")
    pool = [(db.connect(), prepare, form) for prepare in (None, True) for form in FORMS]
    for session, prepare, (opening, *_) in pool:
        for sql in opening:
            session.execute(sql, prepare=prepare and ";" not in sql)
    db.connect(proxy=1).execute("INSERT INTO t VALUES (1)")
    assert value(reader, "SELECT count(*) FROM t") == 0, "a block lost its snapshot"
    assert value(server, "SELECT count(*) FROM pg_locks WHERE relation = 'locked'::regclass") == 1, "a block lost its lock"
    for session, _, (opening, name, within, end, afterwards) in pool:
        assert session.info.parameter_status(name) in (None, within), opening
        show = f"SELECT current_setting('{name}')"
        assert (answer := ask(session, show)) == within, f"after {opening}, {name} was {answer}"
        session.execute(end)
        assert (answer := ask(session, show)) == afterwards, f"after {opening} and {end}, {name} was {answer}"
        assert session.info.parameter_status(name) in (None, afterwards), opening

    if not db.direct:  # it can be cancelled while it waits for a backend again
        idle = db.connect()
        idle.execute("BEGIN; SET work_mem = '7MB'")
        for _ in range(2):
            assert not failed(begin_write(db.connect()))
        write = background(ask, idle, "INSERT INTO t VALUES (2)")
        wait_for(lambda: idle.cancel() or write.done(), "a cancel did not end the wait")
        assert write.result().code == "57014", f"a block that was cancelled got {write.result()}"


case(steps, direct=True, backends=4, replicas=0)
