"""`holdfast commits` has a line for a connection whose CALL committed within the span, however long ago it began.

Steps: a proxy's client calls a procedure that waits for a lock, and then inserts and commits. Meanwhile another client commits,
and more than wal_keep_size is logged, with checkpoints. With CONTROL=1 there is no such log.
Expected: the caller has a line, or the command says that the log is too short.
Today: the call's commit is only counted among those that name no client.
Cause: the call's one message is logged when it begins, and is looked for only for 5 s, in the log that is left.
"""

import json
import os

from lib import background, case, need, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE door ()",
             "CREATE PROCEDURE settle() LANGUAGE plpgsql AS $$BEGIN PERFORM FROM door; INSERT INTO t VALUES (1); COMMIT; END$$")
    caller, other, keeper, server = db.connect(), db.connect(), db.server(), db.server()
    keeper.execute("BEGIN; LOCK door")
    call = background(caller.execute, "CALL settle()")
    wait_for(lambda: value(keeper, "SELECT count(*) FROM pg_locks WHERE relation = 'door'::regclass AND NOT granted"), "the call did not begin")
    for _ in range(0 if os.environ.get("CONTROL") else 40):
        server.execute("SELECT pg_switch_wal(); CHECKPOINT")
    for _ in range(2):
        other.execute("INSERT INTO t VALUES (2)")
    keeper.execute("ROLLBACK")
    call.result()
    result = db.holdfast("commits", "proxy1", "--span", "1ns", "--json")
    need(result.returncode == 0, result.stderr)
    listed = json.loads(result.stdout)
    assert any(line["pid"] == caller.info.backend_pid for line in listed["commits"]) or "log_start" in listed, "the caller has no line"


case(steps, replicas=0, settings={"wal_keep_size": "16MB"})
