"""ROLLBACK TO a savepoint that does not exist fails, also in a block that a failover has ended.

Steps: open a block that no replay can match. Fail over. Roll back to a savepoint that was never set.
Expected: an error.
Today: it seems to succeed, and the next statement gets 40001. The proxy does not keep a lost block's savepoints.
"""

from lib import ask, case, failed


def steps(db):
    session = db.connect()
    session.execute("BEGIN; SELECT clock_timestamp(), pg_current_xact_id()")
    db.fail_over()
    assert failed(ask(session, "ROLLBACK TO missing")), "it seemed to succeed"


case(steps)
