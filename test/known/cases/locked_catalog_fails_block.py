"""A block that has locked a system catalog can go on.

Steps: BEGIN, LOCK pg_proc, ANALYZE a table, read it, and COMMIT.
Expected: no error, as directly.
Today: 40001.
"""

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE TABLE t AS SELECT 1 AS n")
    client = db.connect()
    answers = [ask(client, sql) for sql in ("BEGIN", "LOCK pg_proc", "ANALYZE t", "SELECT n FROM t", "COMMIT")]
    assert not any(map(failed, answers)), f"the block got {next(filter(failed, answers))}"


case(steps, direct=True)
