"""A session's prepared statements are never another client's (P5).

Steps: one session runs PREPARE and EXECUTE. Another sends a batch with one Sync, as JDBC and pgx do: an INSERT that fails, and a call of a function
that splices free text into dynamic SQL. No fault is needed. With CONTROL=1 the INSERT succeeds.
Expected: the second session has no statement. It gets 26000 for that name, and can prepare its own under it.
Before: pg_prepared_statements shows it the other's text, its EXECUTE runs the other's INSERT, and its own PREPARE gets 42P05.
Cause: Set.Expose (internal/proxy/relay/prepared/names.go) strikes strangers' statements from Backend.statements when it sends their Close, which the server
skips after the error. The epilogue then finds one that it does not know, and gotWhatTextHolds (freetext.go) adopts it as the free text's own.
"""

import os

from lib import SYNC, Wire, bind, case, execute, failed, parse, query


def steps(db):
    db.setup("CREATE TABLE t (k int CHECK (k > 0), v text)",
             "CREATE FUNCTION touch(test text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'UPDATE t SET v = v WHERE ' || test; END $$")
    for number in range(3):  # the two sessions must meet on one backend
        owner, other, name = Wire(db.connect()), Wire(db.connect()), f"p{number}"
        owner.ask(query(f"PREPARE {name} AS INSERT INTO t VALUES (7, 'of the owner') RETURNING v"))
        assert owner.ask(query(f"EXECUTE {name}")) == "of the owner"
        batch = [f"INSERT INTO t VALUES ({int(bool(os.environ.get('CONTROL')))})", "SELECT touch('k = 1')"]
        other.ask(*[parse(sql) + bind() + execute() for sql in batch], SYNC)
        listed = other.ask(query("SELECT count(*) || ' ' || coalesce(min(statement), '') FROM pg_prepared_statements WHERE name <> ''"))
        ran, own = other.ask(query(f"EXECUTE {name}")), other.ask(query(f"PREPARE {name} AS SELECT 1"))
        assert listed == "0 " and failed(ran) and own == "PREPARE", f"it lists {listed!r}, EXECUTE gives {ran!r}, and its own PREPARE {own!r}"


case(steps, direct=True)
