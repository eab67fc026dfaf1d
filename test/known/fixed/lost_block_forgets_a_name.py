"""A custom setting that a lost block has made reads as empty afterwards, as on a direct connection, or its read is refused.

Steps: blocks make a setting, in ways that could have skipped it or not. The worker dies under some, and the primary under others,
whose replays are barred or go astray before they come to the setting. Each block is rolled back, and its session reads the setting.
The worker also dies under the commit of free text that has made one, whose first reader comes afterwards.
Expected: '' or the committed value, or 55000. A setting that nothing made is NULL.
Before: NULL.
Versions: 15 and 18
"""

import signal
from pathlib import Path

from lib import ask, background, case, refused, send_signal, value, wait_for

MAKERS = ["SET {} = 1", "SET LOCAL {} = 1", "SELECT set_config('{}', '1', true) FROM t", "SELECT make('{}')"]
AHEAD = ["INSERT INTO t SELECT 1 WHERE random() < 2", "SELECT pg_postmaster_start_time()",
         "SELECT 1 / (pg_postmaster_start_time() = at)::int FROM started"]


def blocks(db, group):
    sessions = {}
    for ahead in AHEAD:
        for maker in MAKERS:
            name, session = f"app.{group}{len(sessions)}", db.connect()
            for sql in ("BEGIN", ahead, maker.format(name)):
                session.execute(sql)
            sessions[name] = session, f"{group}: {ahead}; {maker}"
    return sessions


def misread(sessions):
    for session, _ in sessions.values():
        ask(session, "SELECT 1")
    for name, (session, form) in sessions.items():
        ask(session, "ROLLBACK")
        if (got := ask(session, f"SELECT current_setting('{name}', true)")) != "" and not refused(got):
            yield f"{form} -> {got}"
        if (got := ask(session, "SELECT current_setting('app.never', true)")) is not None:
            yield f"{form} -> {got} for another"


def kill_worker(db):
    send_signal(signal.SIGKILL, [pid for pid in db.proxy_pids() if b"HOLDFAST_WORKER=" in Path(f"/proc/{pid}/environ").read_bytes()])


def commit_outlives_its_worker(db):
    db.setup("CREATE TABLE jobs AS SELECT '1; SET app.batch = seven' AS x",
             "CREATE FUNCTION run(x text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || x; RETURN 1; END $$")
    session, server = db.connect(), db.server()
    session.execute("BEGIN")
    session.execute("INSERT INTO t SELECT run(x) FROM jobs")
    senders = db.stall_replication()
    commit = background(ask, session, "COMMIT")
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = current_database()"), "the commit did not wait")
    kill_worker(db)
    db.thaw(senders)
    commit.result()
    db.setup("CREATE VIEW batch AS SELECT current_setting('app.batch', true)")
    if (got := ask(session, "TABLE batch")) != "seven" and not refused(got):
        yield f"free text's commit -> {got}"


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 AS n", "CREATE TABLE started AS SELECT pg_postmaster_start_time() AS at",
             "CREATE FUNCTION make(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config(name, '1', true); END $$")
    sessions = blocks(db, "worker")
    if not db.direct:
        kill_worker(db)
    wrong = list(misread(sessions))
    if not db.direct:
        wrong += commit_outlives_its_worker(db)
    sessions = blocks(db, "primary")
    if not db.direct:
        db.fail_over()
    wrong += misread(sessions)
    assert not wrong, f"these differ: {wrong}"


case(steps, direct=True)
