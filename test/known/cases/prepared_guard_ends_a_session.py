"""A role without rights cannot make another's commit fail.

Steps: a stranger takes the advisory locks that guard the backends' commits, and prepares its transaction. Another client commits. With CONTROL=1 the locks have another first key.
Expected: the commit succeeds.
Today: FATAL 57P01, and nothing has committed.
Cause: anybody can take a guard (internal/shared/probe/probe.go), and the agent cannot end a prepared transaction, so it ends the waiter.
"""

import os

from lib import ask, case, failed

KEY = 1 if os.environ.get("CONTROL") else 1752132708


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    stranger, client = db.server(**db.role("stranger")), db.connect()
    client.execute("BEGIN; INSERT INTO t VALUES (1)")
    stranger.execute(f"BEGIN; SELECT pg_advisory_xact_lock({KEY}, pid) FROM pg_locks WHERE relation = 't'::regclass; PREPARE TRANSACTION 'held'")
    answer = ask(client, "COMMIT")
    assert not failed(answer), f"the commit got: {answer}"


case(steps, settings={"max_prepared_transactions": "5"})
