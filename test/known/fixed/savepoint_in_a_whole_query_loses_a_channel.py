"""ROLLBACK TO undoes LISTEN and UNLISTEN, and a listener gets every notification or an error (J1, I5).

Steps: a table's default is statement_timestamp() or current_query(). A listener on `news` opens a block and sends one Query: an insert, SAVEPOINT a, an insert.
It then sends UNLISTEN news, LISTEN other, ROLLBACK TO a and COMMIT. Another session notifies both.
Expected: it hears `news` only, as directly. A statement may get 0A000, and the listener then rolls back and can still LISTEN.
Before: with no error, it heard `other` only, and missed `news` from then on.
"""

from lib import ask, case, failed, within


def listens(db, column):
    db.setup("DROP TABLE IF EXISTS log", f"CREATE TABLE log ({column})")
    listener, heard = db.connect(), []
    listener.add_notify_handler(lambda notification: heard.append(notification.channel))
    for sql in ["LISTEN news", "BEGIN", "INSERT INTO log DEFAULT VALUES; SAVEPOINT a; INSERT INTO log DEFAULT VALUES",
                "UNLISTEN news", "LISTEN other", "ROLLBACK TO a", "COMMIT"]:
        if failed(answer := ask(listener, sql)):
            assert answer.code == "0A000", f"{sql} got {answer}"
            listener.execute("ROLLBACK")
            break
    listener.execute("LISTEN last")
    db.setup("NOTIFY news", "NOTIFY other", "NOTIFY last")
    within(10, lambda: ask(listener, "SELECT 1") and "last" in heard)
    assert heard == ["news", "last"], f"with {column} the listener heard {heard}, and not ['news', 'last']"


def steps(db):
    listens(db, "at timestamptz DEFAULT statement_timestamp()")
    listens(db, "q text DEFAULT current_query()")


case(steps, direct=True)
