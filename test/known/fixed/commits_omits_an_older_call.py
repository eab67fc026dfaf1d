"""`holdfast commits` says that its list is incomplete if a CALL committed within the span, however long ago that began.

Steps: a proxy's client calls a procedure that waits for a lock, and then inserts and commits. Meanwhile another client commits.
That is done twice: with little log between, and with more than wal_keep_size.
Expected: the command fails, says "incomplete" and gives the call's XID. Before the call commits, it succeeds.
Before the fix: it succeeded, and the caller had no line if its log was gone or took over 5 s to reach.
Versions: 15 and 18
"""

import json

from lib import background, case, need, value, wait_for


def steps(db):
    db.setup("CREATE TABLE t (n int)", "CREATE TABLE door ()",
             "CREATE PROCEDURE settle() LANGUAGE plpgsql AS $$BEGIN PERFORM FROM door; INSERT INTO t VALUES (1); COMMIT; END$$")
    caller, other, keeper, server = db.connect(), db.connect(), db.server(), db.server()
    for segments in 0, 40:
        keeper.execute("BEGIN; LOCK door")
        call = background(caller.execute, "CALL settle()")
        wait_for(lambda: value(server, "SELECT count(*) FROM pg_locks WHERE relation = 'door'::regclass AND NOT granted"), "the call did not begin")
        for _ in range(segments):
            server.execute("SELECT pg_switch_wal(); CHECKPOINT")
        for _ in range(2):
            other.execute("INSERT INTO t VALUES (2)")
        if not segments:
            result = db.holdfast("commits", "proxy1", "--span", "1ns", "--json")
            assert result.returncode == 0, f"nothing is missing yet: {result.stderr}"
        keeper.execute("ROLLBACK")
        call.result()
        xid = value(server, "SELECT max(xmin::text::int8) FROM t WHERE n = 1")
        result = db.holdfast("commits", "proxy1", "--span", "1ns", "--json")
        need(result.stdout, result.stderr)
        listed = json.loads(result.stdout)
        assert result.returncode == 1 and "incomplete" in result.stderr and listed["incomplete"], f"the list passes for whole: {result.stdout}"
        assert xid in listed["unnamed_xids"], f"the call's commit is {xid}: {result.stdout}"


case(steps, replicas=0, settings={"wal_keep_size": "16MB"})
