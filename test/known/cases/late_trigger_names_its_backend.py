"""A notification has its session's PID, also if a deferred trigger that can defer more has sent it.

Steps: a listener inserts a row. Its deferred trigger notifies, and writes under a deferred key. With CONTROL=1 that key is not deferred.
Expected: the listener hears it with its own PID.
Today: it has the backend's.
Cause: such a trigger is left to the commit, so it runs after the proxy has ended the transaction's notifications (internal/relay/senders.go).
"""

import os

from lib import case, need, value, within


def steps(db):
    db.setup("CREATE TABLE jobs (k int)", "CREATE TABLE parent (k int PRIMARY KEY)",
             f"CREATE TABLE child (k int REFERENCES parent {'' if os.environ.get('CONTROL') else 'INITIALLY DEFERRED'})",
             "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1); NOTIFY news; RETURN NULL; END$$",
             "CREATE CONSTRAINT TRIGGER late AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()")
    session, heard = db.connect(), []
    session.add_notify_handler(heard.append)
    session.execute("LISTEN news")
    session.execute("INSERT INTO jobs VALUES (1)")
    need(within(10, lambda: value(session, "SELECT 1") and heard), "the notification did not come")
    own = value(session, "SELECT pg_backend_pid()")
    assert [each.pid for each in heard] == [own], f"session {own} heard {heard}"


case(steps, direct=True)
