"""A session whose backend is lost during a commit keeps what its triggers have left it, or ends.

Steps: in one block, a deferred trigger's free text takes an advisory lock. In others, a trigger that the block has made sets work_mem,
after SET LOCAL or at the commit. Each backend is terminated while its commit waits for the standbys. With CONTROL=1 it is spared.
Expected: the session has the lock or the value, or gets 08006. A migration whose trigger leaves its setting alone goes on.
Before: the commit is acknowledged, and the session goes on without them.
"""

import os

from lib import ask, background, case, failed, need, value, wait_for

WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = current_database()"
FORMS = {
    "the lock": (["BEGIN", "INSERT INTO t VALUES ('pg_advisory_lock(7)')"], "SELECT pg_advisory_unlock(7)", True),
    "the setting": (["BEGIN", "SET LOCAL work_mem = '8MB'", "CREATE TABLE mine (n int)",
                     "CREATE TRIGGER tune AFTER INSERT ON mine FOR EACH ROW EXECUTE FUNCTION tune()",
                     "INSERT INTO mine VALUES (1)", "INSERT INTO plain VALUES (1)"], "SHOW work_mem", "9MB"),
    "the late setting": (["BEGIN", "CREATE TABLE late (n int)",
                          "CREATE CONSTRAINT TRIGGER tune AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tune()",
                          "INSERT INTO late VALUES (1)"], "SHOW work_mem", "9MB"),
    "the migration": (["BEGIN", "SET LOCAL lock_timeout = '1h'", "CREATE TABLE new (n int)",
                       "CREATE TRIGGER tune AFTER UPDATE ON new FOR EACH ROW EXECUTE FUNCTION tune()",
                       "INSERT INTO new VALUES (1)"], "SHOW lock_timeout", "0"),
}


def steps(db):
    db.setup("CREATE TABLE t (x text)", "CREATE TABLE plain (n int)",
             "CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || NEW.x; RETURN NEW; END $$",
             "CREATE CONSTRAINT TRIGGER run AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run()",
             "CREATE FUNCTION tune() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET work_mem = '9MB'; RETURN NEW; END $$")
    server, wrong = db.server(), {}
    for form, (statements, look, want) in FORMS.items():
        session = db.connect()
        for sql in statements:
            session.execute(sql)
        senders = db.stall_replication()
        commit = background(ask, session, "COMMIT")
        wait_for(lambda: value(server, f"SELECT count(*) {WAITING}"), "the commit did not wait")
        if not os.environ.get("CONTROL"):
            server.execute(f"SELECT pg_terminate_backend(pid) {WAITING}")
            # A wait that the standbys ended first would give the reply, and then FATAL 57P01, as on a direct connection.
            wait_for(lambda: not value(server, f"SELECT count(*) {WAITING}"), "the commit still waits")
        db.thaw(senders)
        need(commit.result() == "COMMIT", commit.result())
        got = ask(session, look)
        if got != want and (form == "the migration" or not (failed(got) and session.closed)):
            wrong[form] = got
    assert not wrong, f"these were lost with no error: {wrong}"


case(steps)
