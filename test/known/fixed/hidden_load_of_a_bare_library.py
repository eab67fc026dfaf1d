"""A library that free text has loaded stays loaded for its session.

Steps: a function splices a row's text, which loads pg_overexplain. That has no settings. The session changes backends, and uses its option of EXPLAIN.
Expected: a plan, as directly.
Before: the option is unknown. A library that only has hooks would be lost silently.
Cause: a library was looked for only by its settings.
"""

from lib import ask, begin_write, case, failed, need_version, refused


def steps(db):
    db.setup("CREATE FUNCTION run(x text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || x; END $$",
             "CREATE TABLE jobs AS VALUES ($$1; LOAD 'pg_overexplain'$$)")
    session = db.connect()
    if not refused(ask(session, "SELECT run(column1) FROM jobs")):
        for _ in range(3):  # they take the idle backends
            begin_write(db.connect())
        assert not failed(got := ask(session, "EXPLAIN (RANGE_TABLE) SELECT 1")), f"it got {got}"


case(steps, direct=True, replicas=0, before=lambda: need_version(18))
