"""`holdfast commits` succeeds only if each commit of the span is accounted for (disasters.md, on a lost proxy).

Versions: 15 and 18
Steps: a proxy's client calls a procedure that waits for a lock, fills an unlogged staging table, analyzes it and commits. Meanwhile another client commits.
Expected: the caller has a line, or the command says "incomplete" and fails.
Before: it took that commit for autovacuum's and exited with 0, so the operator would repeat the load.
"""

import json

from lib import background, case, need, value, wait_for


def steps(db):
    db.setup("CREATE TABLE door ()", "CREATE TABLE t (n int)", "CREATE UNLOGGED TABLE staging (n int)",
             "CREATE PROCEDURE load() LANGUAGE plpgsql AS $$BEGIN PERFORM FROM door; INSERT INTO staging SELECT generate_series(1, 100); ANALYZE staging; COMMIT; END$$")
    caller, other, keeper, server = db.connect(), db.connect(), db.server(), db.server()
    keeper.execute("BEGIN; LOCK door")
    call = background(caller.execute, "CALL load()")
    wait_for(lambda: value(server, "SELECT count(*) FROM pg_locks WHERE relation = 'door'::regclass AND NOT granted"), "the call did not begin")
    for _ in range(2):
        other.execute("INSERT INTO t VALUES (2)")
    keeper.execute("ROLLBACK")
    call.result()
    need(value(server, "SELECT count(*) FROM staging") == 100, "the load has not committed")
    result = db.holdfast("commits", "proxy1", "--span", "1ns", "--json")
    need(result.stdout, result.stderr)
    listed = [line["pid"] for line in json.loads(result.stdout)["commits"]]
    assert result.returncode != 0 or caller.info.backend_pid in listed, f"the list passes for whole, and lacks the caller: {result.stdout}"


case(steps, replicas=0)
