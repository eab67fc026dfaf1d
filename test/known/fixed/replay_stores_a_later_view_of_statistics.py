"""A replay stores the statistics that the first run read (P1, P4).

Steps: a block stores a count from pg_stat_statements, beside a function that computes a name in dynamic SQL.
The primary dies, and the block commits. With CONTROL=1 there is no failover.
Expected: the first count is stored, or the COMMIT fails and nothing is.
"""

import os

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE EXTENSION pg_stat_statements", "CREATE TABLE counts (n int8, m int)",
             "CREATE FUNCTION one(name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT FROM %I', name); RETURN 1; END $$")
    db.server().execute("SHOW geqo")
    block = db.connect()
    block.execute("BEGIN")
    block.execute("INSERT INTO counts SELECT count(*), one('counts') FROM pg_stat_statements WHERE query = 'SHOW geqo'")
    if not os.environ.get("CONTROL"):
        db.fail_over()
    answer = ask(block, "COMMIT")
    stored = db.once("SELECT n FROM counts")
    assert stored == (None if failed(answer) else 1), f"after {answer}, the count is {stored}"


case(steps, settings={"shared_preload_libraries": "pg_stat_statements"})
