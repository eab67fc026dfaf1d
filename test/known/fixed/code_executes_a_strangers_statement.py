"""A session's prepared statements are never another client's (P5), and its own are not replaced.

Steps: one session runs PREPARE and EXECUTE. A second sends a batch with one Sync: an INSERT that fails, and a PREPARE of the same name, which is skipped.
A third, which has no statement, calls a function that runs EXECUTE of that name. Then the same again, where the third has prepared its own under
that name, and the second's batch is followed by nothing but free text of the third's. With CONTROL=1 the second session sends nothing.
Expected: 26000, and then the third's own statement.
Before: the first session's statement runs for the third.
Cause: Set.Mirror (internal/proxy/relay/prepared/set.go) strikes the name from Backend.statements when it sends a Close that the server then skips.
"""

import os

from lib import SYNC, Wire, bind, case, execute, parse, query


def steps(db):
    db.setup("CREATE TABLE t (k int CHECK (k > 0), v text)",
             "CREATE FUNCTION run(name text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r text; BEGIN INSERT INTO t VALUES (1); EXECUTE format('EXECUTE %I', name) INTO r; RETURN r; END $$",
             "CREATE FUNCTION touch(test text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'UPDATE t SET v = v WHERE ' || test; END $$")
    wrong = []
    for number in range(4):
        owner, second, third, name = *(Wire(db.connect()) for _ in range(3)), f"p{number}"
        if number % 2:
            third.ask(query(f"PREPARE {name} AS INSERT INTO t VALUES (3, 'its own') RETURNING v"))
        owner.ask(query(f"PREPARE {name} AS INSERT INTO t VALUES (7, 'of the owner') RETURNING v"))
        owner.ask(query(f"EXECUTE {name}"))
        if not os.environ.get("CONTROL"):
            second.ask(*[parse(sql) + bind() + execute() for sql in ["INSERT INTO t VALUES (0)", f"PREPARE {name} AS SELECT 1"]], SYNC)
        if number % 2:
            third.ask(query("SELECT touch('k = 1')"))
        answer = third.ask(query(f"EXECUTE {name}" if number % 2 else f"SELECT run('{name}')"))
        if not answer.startswith("its own" if number % 2 else "26000"):
            wrong.append(f"{'its own statement' if number % 2 else 'a name that it has not prepared'} gives {answer!r}")
    assert not wrong, "; ".join(wrong)


case(steps, direct=True)
