"""ROLLBACK TO undoes LISTEN and UNLISTEN, and a listener gets every notification or an error (J1, I5).

Steps: a table has DEFAULT statement_timestamp(). A listener on `news` opens a block and sends one Query: an insert, SAVEPOINT a, an insert.
It then sends UNLISTEN news, LISTEN other, ROLLBACK TO a and COMMIT. Another session notifies both. With CONTROL=1 the default is now().
Expected: it hears `news` only, as directly, or one of its statements gets an error.
Before: with no error, it hears `other` only, and misses `news` from then on.
"""

import os

from lib import ask, case, failed, within


def steps(db):
    db.setup(f"CREATE TABLE log (at timestamptz DEFAULT {'now' if os.environ.get('CONTROL') else 'statement_timestamp'}())")
    listener, heard = db.connect(), []
    listener.add_notify_handler(lambda notification: heard.append(notification.channel))
    for sql in ["LISTEN news", "LISTEN last", "BEGIN", "INSERT INTO log DEFAULT VALUES; SAVEPOINT a; INSERT INTO log DEFAULT VALUES",
                "UNLISTEN news", "LISTEN other", "ROLLBACK TO a", "COMMIT"]:
        if failed(answer := ask(listener, sql)):
            assert answer.code == "0A000", f"{sql} got {answer}"
            return
    db.setup("NOTIFY news", "NOTIFY other", "NOTIFY last")
    within(10, lambda: ask(listener, "SELECT 1") and "last" in heard)
    assert heard == ["news", "last"], f"the listener heard {heard}, and not ['news', 'last']"


case(steps, direct=True)
