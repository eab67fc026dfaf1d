"""A migration that is sent as one Query is answered, and does not stop its proxy.

Steps: send one Query that makes 1,200 tables and functions, and calls each function.
Expected: it succeeds, and the proxy's worker is not replaced.
Before the fix: a third as many had the keeper end the worker twice on busy cores, and the Query got XX000.
Cause: the whole text was searched again for each statement that attaches code.
"""

from lib import ask, case, failed


def steps(db):
    session, workers = db.connect(), db.worker_pids()
    script = "".join(f"CREATE TABLE t{i} (id int); CREATE FUNCTION f{i}() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$; INSERT INTO t{i} VALUES (f{i}());"
                     for i in range(1200))
    answer = ask(session, script)
    assert not failed(answer), f"the Query got {answer}"
    assert db.worker_pids() == workers, "the worker was replaced"


case(steps)
