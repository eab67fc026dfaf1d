"""One role cannot stop the others' commits.

Steps: a client opens a write. Another role takes the advisory lock that guards the commits of that backend, and
prepares its transaction. The client commits.
Expected: the commit is answered within 5 s.
Today: it waits until the prepared transaction is ended.
"""

from lib import ask, background, case, need, within

GUARDS = 1752132708


def steps(db):
    db.setup("CREATE TABLE t (n int)")
    client, server, squatter = db.connect(), db.server(), db.server(**db.role("stranger"))
    client.execute("BEGIN; INSERT INTO t VALUES (1)")
    backend = ask(server, "SELECT pid FROM pg_locks WHERE relation = 't'::regclass AND mode = 'RowExclusiveLock'")
    need(backend, "the write holds no lock")
    squatter.execute(f"BEGIN; SELECT pg_advisory_xact_lock({GUARDS}, {backend}); PREPARE TRANSACTION 'kept'")
    answered = within(5, background(ask, client, "COMMIT").done)
    squatter.execute("ROLLBACK PREPARED 'kept'")
    assert answered, "the commit waited for the prepared transaction"


case(steps, settings={"max_prepared_transactions": "2"})
