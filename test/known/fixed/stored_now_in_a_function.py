"""A transaction has one time, also where a function turns the stored text 'now' into a time (P4).

Steps: insert with RETURNING of a default now(), insert what such a function gives, fail over, commit.
Expected: both rows have the same time, or 40001.
Before: COMMIT, with two times.
"""

import time

from lib import ask, case, failed


def steps(db):
    db.setup("CREATE TABLE t (at timestamptz DEFAULT now())", "CREATE TABLE words AS SELECT 'now'::text w",
             "CREATE FUNCTION f() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT w FROM words); END'")
    time.sleep(1)
    session = db.connect()
    for sql in "BEGIN", "INSERT INTO t DEFAULT VALUES RETURNING at", "INSERT INTO t VALUES (f())":
        session.execute(sql)
    db.fail_over()
    assert failed(ask(session, "COMMIT")) or db.once("SELECT count(DISTINCT at) FROM t") == 1, "it has committed with two times"


case(steps)
