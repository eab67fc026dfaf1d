"""A replay stores the statistics that the first run read (P1, P4).

Steps: a function copies a count from the view that its argument names, which is pg_stat_statements.
The primary dies before anything else commits, and the block commits. With CONTROL=1 there is no failover.
Expected: the first count is stored, or the COMMIT fails and nothing is.
Before: the COMMIT succeeds with the new primary's count.
Versions: 15 and 18
"""

import os

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE EXTENSION pg_stat_statements", "CREATE TABLE counts (n int8)",
             "CREATE FUNCTION keep(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN"
             " EXECUTE format('INSERT INTO counts SELECT count(*) FROM %I WHERE query = %L', name, 'SHOW geqo'); END $$")
    db.server().execute("SHOW geqo")
    block = db.connect()
    block.execute("BEGIN")
    block.execute("SELECT keep('pg_stat_statements')")
    if not os.environ.get("CONTROL"):
        db.fail_over()
    answer = ask(block, "COMMIT")
    stored = db.once("SELECT n FROM counts")
    assert stored == (None if failed(answer) else 1), f"after {answer}, the count is {stored}"


case(steps, settings={"shared_preload_libraries": "pg_stat_statements"})
