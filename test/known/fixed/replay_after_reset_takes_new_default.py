"""A replay stores what its first run stored, also if the block goes back to a server's default after its first write (P4).

Steps: BEGIN, SET LOCAL TimeZone, a write, SET LOCAL TimeZone TO DEFAULT, INSERT of a local time. ALTER SYSTEM SET TimeZone, a crash, COMMIT.
  CONTROL=1 leaves the crash out.
Expected: 40001, or 12:00 UTC.
Before: COMMIT, and 03:00 UTC.
Cause: the hash of the settings is taken once, at the first write, when the block's own value hides the server's.
"""
import os

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE TABLE t (v timestamptz)", "CREATE TABLE o (i int)")
    session = db.connect()
    for sql in ("BEGIN", "SET LOCAL TimeZone = 'Asia/Kolkata'", "INSERT INTO o VALUES (1)", "SET LOCAL TimeZone TO DEFAULT",
                "INSERT INTO t VALUES ('2020-01-01 12:00')"):
        session.execute(sql)
    db.setup("ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'")
    if not os.environ.get("CONTROL"):
        db.fail_over()
    if not failed(ask(session, "COMMIT")):
        stored = db.once("SELECT (v AT TIME ZONE 'UTC')::time::text FROM t")
        assert stored == "12:00:00", f"the replay stored {stored} UTC"


case(steps)
