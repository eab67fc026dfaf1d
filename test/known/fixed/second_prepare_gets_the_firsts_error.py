"""PREPARE of a name that is taken gets 42P05, whatever has become of the statement that has it.

Steps: a session prepares a query of a table, and drops the table. Others take its backend. It prepares another query under that name.
Expected: 42P05, as directly.
Before: 42P01, for the dropped table.
Cause: the proxy parsed the first statement on the backend so that the server refuses the second, and that Parse failed.
"""

from lib import case, failed


def steps(db):
    db.setup("CREATE TABLE gone (k int)")
    session = db.connect()
    session.execute("PREPARE p AS SELECT k FROM gone")
    session.execute("DROP TABLE gone")
    answers = db.everywhere(session, "PREPARE p AS SELECT 1")
    assert all(failed(got) and got.code == "42P05" for got in answers), f"the second PREPARE got {answers}"


case(steps, direct=True, replicas=0)
