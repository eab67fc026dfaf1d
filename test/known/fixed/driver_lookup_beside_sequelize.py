"""A driver's lookup of a type works in a block that has written, whatever temporary functions others make.

Steps: 120 new sessions each run Sequelize's findOrCreate. After each, another session inserts a row in a block, and sends pgjdbc's lookup of a type's name.
Expected: every lookup succeeds, as directly.
Before: 55000, once 32 backends had been set apart.
Versions: 15 and 18
"""

from lib import ask, case, failed

FIND = "CREATE OR REPLACE FUNCTION pg_temp.testfunc() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'; SELECT * FROM pg_temp.testfunc(); DROP FUNCTION IF EXISTS pg_temp.testfunc()"
LOOKUP = "SELECT n.nspname = ANY(current_schemas(true)), n.nspname, t.typname FROM pg_catalog.pg_type t JOIN pg_catalog.pg_namespace n ON t.typnamespace = n.oid WHERE t.oid = 3802"


def steps(db):
    db.setup("CREATE TABLE t (id serial)")
    java, errors = db.connect(), []
    for _ in range(120):
        db.setup("START TRANSACTION", "INSERT INTO t DEFAULT VALUES RETURNING id", FIND, "COMMIT")
        errors += filter(failed, [ask(java, sql) for sql in ("BEGIN", "INSERT INTO t DEFAULT VALUES RETURNING id", LOOKUP, "COMMIT")])
    assert not errors, f"{len(errors)} of 120 blocks failed: {errors[0]}"


case(steps, direct=True, replicas=0, backends=20)
