"""An orderly stop keeps unlogged tables that are in ordinary use, as a plain server's does, or says that it has not (switchover.md, Unlogged tables).

Versions: 15 and 18
Steps: CREATE INDEX CONCURRENTLY fails on such a table for a duplicate and for an expression, and leaves invalid indexes. Another table has an index whose
function calls a second one by its bare name (15 only, since 18 refuses to make that). A third passes 256 MB. Stop `holdfast up`, and start the agent.
Then have a prepared transaction lock a table, and stop `holdfast up` again. Do that once more, with something in the way of the files that the stop keeps.
Expected: all have their rows, and the indexes are as they were. The last stop says that it loses them, and fails.
Before: all three were emptied, and `holdfast up` exited with 0.
"""

from lib import ask, case

FUNCTIONS = """CREATE FUNCTION g(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN g($1); END'"""
STATE = """SELECT concat_ws(' ', (SELECT count(*) FROM twice), (SELECT count(*) FROM computed), (SELECT count(*) FROM large),
  array(SELECT (pg_get_indexdef(oid), indisvalid, indisready, relpersistence) FROM pg_index JOIN pg_class ON oid = indexrelid WHERE relnamespace = 'public'::regnamespace ORDER BY oid))"""


def steps(db):
    db.setup("CREATE UNLOGGED TABLE twice AS VALUES (1), (1)", "CREATE UNLOGGED TABLE computed AS VALUES (1), (2)", FUNCTIONS,
             "CREATE UNLOGGED TABLE large WITH (fillfactor = 10) AS SELECT repeat('x', 500) FROM generate_series(1, 34000)")
    with db.server() as server:
        ask(server, "CREATE UNIQUE INDEX CONCURRENTLY ON twice (column1)")
        ask(server, "CREATE INDEX CONCURRENTLY ON twice ((1 / (column1 - 1))) WHERE column1 > 0")
        ask(server, "CREATE INDEX ON computed (f(column1))")
        assert ask(server, "SELECT pg_relation_size('large') > 256 << 20") is True
        before = ask(server, STATE)
    db.stop()
    assert db.up.returncode == 0, (db.root / "up.log").read_text()[-500:]
    db._start()
    with db.server() as server:
        assert (after := ask(server, STATE)) == before, f"{before} has become {after}"
        server.execute("DROP TABLE large")
        server.execute("BEGIN; INSERT INTO computed VALUES (3); PREPARE TRANSACTION 'holds'")
    db.stop()
    assert db.up.returncode == 0, (db.root / "up.log").read_text()[-500:]
    db._start()
    assert (rows := ask(db.server(), "SELECT count(*) FROM computed")) == 2, f"the locked table has {rows} rows"
    (db.dir / "db1/data/pgsql_tmp.holdfast.unlogged/obstacle").mkdir(parents=True)
    db.stop()
    said = (db.root / "up.log").read_text()
    assert db.up.returncode == 1 and "this stop loses data: the files of the unlogged tables" in said, f"holdfast up exited with {db.up.returncode}: {said[-500:]}"


case(steps, replicas=0, settings={"max_prepared_transactions": "1"})
