"""`holdfast commits` has a line for a connection whose CALL committed within the span (operations.md, When a proxy's host is lost).

Steps: a proxy's client calls a procedure that waits for a lock while another client commits, and then inserts and commits.
Expected: with a short span, the caller has a line, and a client that has written since its own call has none.
Before: it had none, and the call's commit was only counted among those that name no client.
Cause: the call's one message is logged when it begins (internal/relay/authors.go), and the log was read only as far back as the span.
"""

import json

from lib import background, case, need, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE door ()",
             "CREATE PROCEDURE settle() LANGUAGE plpgsql AS $$BEGIN PERFORM FROM door; INSERT INTO t VALUES (1); COMMIT; END$$")
    caller, earlier, other, keeper = db.connect(), db.connect(), db.connect(), db.server()
    earlier.execute("CALL settle()")
    earlier.execute("INSERT INTO t VALUES (2)")
    keeper.execute("BEGIN; LOCK door")
    call = background(caller.execute, "CALL settle()")
    wait_for(lambda: value(keeper, "SELECT count(*) FROM pg_locks WHERE relation = 'door'::regclass AND NOT granted"), "the call did not begin")
    for _ in range(2):
        other.execute("INSERT INTO t VALUES (2)")
    keeper.execute("ROLLBACK")
    call.result()
    result = db.holdfast("commits", "proxy1", "--span", "1ns", "--json")
    need(result.returncode == 0, result.stderr)
    callers = [line["pid"] for line in json.loads(result.stdout)["commits"] if line.get("called")]
    assert callers == [caller.info.backend_pid], f"only {caller.info.backend_pid} had a call under way: {result.stdout}"


case(steps)
