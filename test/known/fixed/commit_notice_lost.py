"""A client that is told of its commit also gets the notice that a deferred trigger raised in it.

Steps: the backend's packets to the proxy are lost while it commits, and the primary then dies. With CONTROL=1 no packet is lost.
Expected: the notice, and COMMIT.
Before: COMMIT alone, since the log shows the commit but only the backend had the notice.
It needs root and nftables, and works in a network namespace of its own.
"""

import os

from lib import ask, background, case, isolate, lose_packets, value, wait_for, within


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE SEQUENCE fired",
             "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'checked'; PERFORM nextval('fired'); RETURN NULL; END $$",
             "CREATE CONSTRAINT TRIGGER tell AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tell()")
    session, server, notices = db.connect(), db.server(), []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    session.execute("BEGIN; INSERT INTO t VALUES (1)")
    if not os.environ.get("CONTROL"):
        lose_packets(db.proxy_pids(), [value(server, "SELECT pid FROM pg_locks WHERE relation = 't'::regclass AND mode = 'RowExclusiveLock'")])
    commit = background(ask, session, "COMMIT")
    wait_for(lambda: value(server, "SELECT is_called FROM fired"), "the trigger did not run")
    within(1, lambda: value(server, "SELECT count(*) FROM t"))  # the commit, if it was sent without the trigger's reply
    db.fail_over()
    assert commit.result() != "COMMIT" or notices == ["checked"], "a commit was acknowledged without its trigger's notice"
    assert commit.result() == "COMMIT" and db.once("SELECT count(*) FROM t") == 1, f"the transaction was not carried over: {commit.result()}"


isolate("--net")
case(steps)
