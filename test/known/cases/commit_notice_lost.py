"""A client that is told of its commit also gets the notice that a deferred trigger raised in it.

Steps: the backend's packets to the proxy are lost while it commits, and the primary then dies. With CONTROL=1 no packet is lost.
Expected: the notice, and COMMIT.
Today: COMMIT alone, since the log shows the commit but only the backend had the notice.
It needs root and nftables, and works in a network namespace of its own.
"""

import os

from lib import ask, background, case, isolate, lose_packets, need, value, within


def steps(db):
    db.setup("CREATE TABLE t (n int)",
             "CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'checked'; RETURN NULL; END $$",
             "CREATE CONSTRAINT TRIGGER tell AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tell()")
    session, server, notices = db.connect(), db.server(), []
    session.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    session.execute("BEGIN; INSERT INTO t VALUES (1)")
    if not os.environ.get("CONTROL"):
        lose_packets(db.proxy_pids(), [value(server, "SELECT pid FROM pg_locks WHERE relation = 't'::regclass")])
    commit = background(ask, session, "COMMIT")
    need(within(10, lambda: value(server, "SELECT count(*) FROM t")), "nothing was committed")
    db.fail_over()
    assert commit.result() != "COMMIT" or notices == ["checked"], "a commit was acknowledged without its trigger's notice"


isolate("--net")
case(steps)
