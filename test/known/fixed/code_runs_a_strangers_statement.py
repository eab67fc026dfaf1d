"""A session's prepared statements are never another client's (P5).

Steps: Alice runs PREPARE report. Bob sends a batch whose INSERT fails, with EXECUTE report behind it. Carol, who has prepared nothing, calls a
function that runs EXECUTE 'EXECUTE report'.
Expected: 26000, as directly. With CONTROL=1 Bob's INSERT succeeds.
Before: Alice's statement runs.
Cause: Set.Mirror (internal/proxy/relay/prepared/set.go) forgets Alice's copy when it sends the Close, which the server skips. So Set.Expose (prepared/names.go) does not close it.
"""

import os

from lib import SYNC, Wire, bind, case, execute, failed, parse, query


def steps(db):
    db.setup("CREATE TABLE t (n int PRIMARY KEY)", "INSERT INTO t VALUES (0)",
             "CREATE FUNCTION run() RETURNS text LANGUAGE plpgsql AS $$DECLARE r text; BEGIN EXECUTE 'EXECUTE report' INTO r; RETURN r; END$$")
    for attempt in range(1, 6):  # all must meet on one backend
        alice, bob, carol = (Wire(db.connect()) for _ in range(3))
        alice.ask(query("PREPARE report AS SELECT 'alice'"))
        key = attempt if os.environ.get("CONTROL") else 0
        bob.ask(parse(f"INSERT INTO t VALUES ({key})"), bind(), execute(), parse("EXECUTE report"), bind(), execute(), SYNC)
        got = carol.ask(query("SELECT run()"))
        assert failed(got) and got.code == "26000", f"Carol got {got}"


case(steps, direct=True, replicas=0)
