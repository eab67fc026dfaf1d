"""A statement that sends rows elsewhere passes on no commit that a failover then loses (P7).

Steps: a block exports a table by COPY TO PROGRAM. Stall replication. Other clients of the proxies insert rows, and turn synchronous_commit
off in each way that they can before they commit. The first block exports the table again. Fail over.
Then stall replication again, let such a commit finish, export the table, and fail over.
Expected: a row that was exported is still there. Procedures that leave the setting alone do not wait for an exporter.
Before the fix: the program got the rows, and they were lost.
Cause: a proxy can hold only replies. Now such statements take turns (internal/shared/control/server/turns.go).
Versions: 15 and 18
"""

from lib import ask, background, case, failed, need, wait_for, within

OFF = "SET LOCAL synchronous_commit = off"
SCHEMA = ["CREATE TABLE t (way text)", "CREATE TABLE late (n int)", "CREATE TABLE other (n int)", f"CREATE TABLE texts AS SELECT '{OFF}' AS sql",
          "CREATE PROCEDURE plain(way text) LANGUAGE plpgsql AS $$BEGIN INSERT INTO t VALUES (way); COMMIT; END$$",
          "CREATE PROCEDURE named(way text, name text) LANGUAGE plpgsql AS $$BEGIN INSERT INTO t VALUES (way); PERFORM set_config(name, 'off', true); COMMIT; END$$",
          f"CREATE FUNCTION hurry() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {OFF}; IF NEW.n = 1 THEN INSERT INTO late VALUES (2); END IF; RETURN NULL; END$$",
          "CREATE CONSTRAINT TRIGGER hurry AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hurry()"]
# Each has what comes before the stall, and its statement.
WAYS = [([], f"DO $$BEGIN INSERT INTO t VALUES ('do'); {OFF}; COMMIT; END$$"),
        ([], "CALL named('computed', 'synchronous_commit')"),
        ([], "DO $$BEGIN INSERT INTO t VALUES ('text'); EXECUTE (SELECT sql FROM texts); COMMIT; END$$"),
        ([], "WITH w AS (INSERT INTO t VALUES ('trigger')) INSERT INTO late VALUES (1)"),
        (["SET synchronous_commit = off"], "CALL plain('session')"),
        (["SELECT pg_advisory_lock(1)", "SET synchronous_commit = off"], "CALL plain('pinned')"),
        (["SELECT pg_advisory_lock(2)", "DO $$BEGIN EXECUTE replace((SELECT sql FROM texts), 'LOCAL', ''); END$$"], "CALL plain('earlier')"),
        ([], "BEGIN; INSERT INTO t VALUES ('cursor'); DECLARE c CURSOR WITH HOLD FOR SELECT set_config('synchronous_commit', 'off', true); COMMIT")]


def exported(file):
    return set(file.read_text().split()) if file.exists() else set()


def check(db, senders, file):
    db.fail_over(senders)
    rows, kept = exported(file), db.once("SELECT coalesce(array_agg(way), '{}') FROM t")
    need(not failed(kept), kept)
    assert rows <= set(kept), f"the rows {rows - set(kept)} were exported, and did not survive the failover"


def steps(db):
    db.setup(*SCHEMA)
    exporter, file = db.connect(), db.shared / "exported"
    export = f"COPY t TO PROGRAM 'cat >> {file}'"
    writers = [db.connect(proxy=i % 2) for i in range(len(WAYS))]
    for writer, (before, _) in zip(writers, WAYS):
        for sql in before:
            writer.execute(sql)
    exporter.execute("BEGIN")
    exporter.execute(export)
    answer = db.once("DO $$BEGIN INSERT INTO other VALUES (1); COMMIT; END$$")
    assert not failed(answer), f"beside an exporter, a DO that only commits got {answer}"

    senders = db.stall_replication()
    writes = [background(ask, writer, sql) for writer, (_, sql) in zip(writers, WAYS)]
    within(1, lambda: all(write.done() for write in writes))
    background(ask, exporter, export)
    within(0.5, lambda: exported(file))
    check(db, senders, file)
    for write in writes:
        write.result()

    wait_for(db.healthy, "the old primary did not come back")
    for session in exporter, *writers:
        session.close()
    exporter, writer, primary, file = db.connect(), db.connect(), db.server(), db.shared / "second"
    senders = db.stall_replication()
    background(ask, writer, f"DO $$BEGIN INSERT INTO t VALUES ('first'); {OFF}; COMMIT; END$$")
    wait_for(lambda: ask(primary, "SELECT count(*) FROM t WHERE way = 'first'") == 1, "the write did not commit")
    background(ask, exporter, f"COPY t TO PROGRAM 'cat >> {file}'")
    within(0.5, lambda: exported(file))
    check(db, senders, file)


case(steps)
