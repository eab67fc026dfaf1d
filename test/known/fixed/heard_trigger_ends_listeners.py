"""A listener that has missed nothing goes on after a failover, whatever stored code may have notified just before.

Steps: a trigger notifies of some rows, by NOTIFY and by a computed pg_notify. One such row is inserted, and one of which it says nothing.
The listener makes a request. Its proxy's backend is stopped, and the primary crashes. Then the same with the rows in the other order, and the trigger deferred.
Expected: the listener has each notification once, and goes on.
Before the fix: it got FATAL 08006.
Cause: only a round of pings, up to 250 ms later, proved that the proxy had heard such a commit (internal/proxy/relay/listen/pace.go).
Versions: 15 and 18
"""

from lib import ask, case, wait_for

ANNOUNCE = """CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  IF NEW.n > 0 THEN NOTIFY news; PERFORM pg_notify('news', 'job ' || NEW.n); END IF; RETURN NULL; END$$"""
LISTENING = "state = 'idle' AND datname = current_database() AND query ~ '^LISTEN|as pg_locks'"


def steps(db):
    db.setup("CREATE TABLE jobs (n int)", "CREATE TABLE late (n int)", ANNOUNCE,
             "CREATE TRIGGER announce AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION announce()",
             "CREATE CONSTRAINT TRIGGER announce AFTER INSERT ON late INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION announce()")
    listener, writer, heard = db.connect(), db.connect(proxy=1), []
    listener.add_notify_handler(lambda note: heard.append(note.payload))
    listener.execute("LISTEN news")
    for table, rows in ("jobs", (1, 0)), ("late", (0, 2)):
        wait_for(db.healthy, "the cluster is not whole")
        hubs = []
        wait_for(lambda: hubs.extend(db.processes(db.primary(), LISTENING)) or hubs, "no backend listens")
        for n in rows:
            writer.execute(f"INSERT INTO {table} VALUES ({n})")
        ask(listener, "SELECT 1")
        db.freeze(hubs)
        db.fail_over()
        answer = ask(listener, "SELECT 1")
        assert answer == 1 and heard == ["", f"job {max(rows)}"], f"after {table} the listener got {answer}, and heard {heard}"
        heard.clear()


case(steps, settings={"autovacuum": "off"})
