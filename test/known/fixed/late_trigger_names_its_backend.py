"""A notification has its session's PID, also if a deferred trigger that can defer more has sent it.

Steps: a listener inserts a row. Its deferred trigger notifies, and writes under a deferred key. Then a session that does not listen does the same.
Expected: the listener hears the first with its own PID, and the others with another.
Before: it had the backend's, since the trigger ran after the proxy had ended the transaction's notifications.
Versions: 15 and 18
"""

from lib import case, need, value, within


def steps(db):
    db.setup("CREATE TABLE jobs (k int)", "CREATE TABLE parent (k int PRIMARY KEY)",
             "CREATE TABLE child (k int REFERENCES parent INITIALLY DEFERRED)",
             "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO parent VALUES (NEW.k); INSERT INTO child VALUES (NEW.k); NOTIFY news; RETURN NULL; END$$",
             "CREATE CONSTRAINT TRIGGER late AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION f()")
    session, heard = db.connect(), []
    session.add_notify_handler(heard.append)
    session.execute("LISTEN news")
    session.execute("INSERT INTO jobs VALUES (1)")
    need(within(10, lambda: value(session, "SELECT 1") and heard), "the notification did not come")
    own = value(session, "SELECT pg_backend_pid()")
    assert [each.pid for each in heard] == [own], f"session {own} heard {heard}"
    other = db.connect()
    for k in range(2, 6):
        other.execute(f"INSERT INTO jobs VALUES ({k})")
    need(within(10, lambda: value(session, "SELECT 1") and len(heard) == 5), "the other's notifications did not come")
    assert own not in [each.pid for each in heard[1:]], f"session {own} took another's for its own: {heard}"


case(steps, direct=True)
