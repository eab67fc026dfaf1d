"""An ordinary read-committed block carries on through a failover (E1), and one that cannot have committed does not get 08007.

Steps: in a block, one Query inserts into a log with DEFAULT statement_timestamp(), and runs UPDATE jobs SET done_at = now() WHERE id = 1.
No row is chosen by a time. The primary crashes while the session is idle, and the client then sends COMMIT. With CONTROL=1 the default is now().
Expected: it commits, as on 18bf6ada.
Before the fix: 08007 "it may have committed".
Cause: effects.mixesClocks takes any UPDATE that reads the other clock for one that chooses rows by it. keepWhole then marks the Query as unparsed and
self-committing, although it has no transaction control, and within a client's block being sent bare gains nothing.
"""

import os

from lib import ask, case, failed, need


def steps(db):
    db.setup(f"CREATE TABLE log (n int, at timestamptz DEFAULT {'now' if os.environ.get('CONTROL') else 'statement_timestamp'}())",
             "CREATE TABLE jobs (id int PRIMARY KEY, done_at timestamptz)", "INSERT INTO jobs VALUES (1)")
    session = db.connect()
    for sql in "BEGIN", "INSERT INTO log (n) VALUES (1); UPDATE jobs SET done_at = now() WHERE id = 1":
        need(not failed(answer := ask(session, sql)), f"{sql}: {answer}")
    db.fail_over()
    assert (answer := ask(session, "COMMIT")) == "COMMIT", f"the COMMIT got {answer}"
    assert db.once("SELECT count(*) FROM log") == 1, "the row is not there once"


case(steps)
