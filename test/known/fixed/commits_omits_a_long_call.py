"""`holdfast commits` has a line for a connection whose CALL committed within the span (operations.md, When a proxy's host is lost).

Steps: a proxy's client calls a procedure that sleeps for longer than the span, and then inserts and commits. Another client commits last.
Expected: `holdfast commits proxy1 --span 3s` has a line for the caller. With CONTROL=1 the procedure does not sleep.
Before: it had none, and the call's commit was only counted among those that name no client.
Cause: the call's one message is logged when it begins (internal/relay/authors.go), and the log was read only as far back as the span.
"""

import json
import os

from lib import case, need, value


def steps(db):
    db.setup("CREATE TABLE t (n int)",
             "CREATE PROCEDURE settle(seconds int) LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(seconds); INSERT INTO t VALUES (1); COMMIT; END$$")
    caller, other = db.connect(), db.connect()
    pid = value(caller, "SELECT pg_backend_pid()")
    caller.execute(f"CALL settle({0 if os.environ.get('CONTROL') else 4})")
    other.execute("INSERT INTO t VALUES (2)")
    xid = int(value(db.server(), "SELECT xmin::text FROM t WHERE n = 1"))
    result = db.holdfast("commits", "proxy1", "--span", "3s", "--json")
    need(result.returncode == 0, result.stderr)
    listing = json.loads(result.stdout)
    listed = any(line["pid"] == pid for line in listing["commits"])
    need(listed or xid in (listing.get("unnamed_xids") or []), "the call's commit is not within the span")
    assert listed, f"the call committed {xid} within the span, and its connection has no line"


case(steps)
