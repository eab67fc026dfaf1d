"""At repeatable read, a LOCK TABLE that follows only a RESET sees what the lock's last holder committed.

Steps: a session logs in with a custom setting. In a block at repeatable read it resets that setting, and waits for a table's lock. Its holder inserts a row.
Expected: the session counts that row, as directly.
Today: it does not. The proxy puts the startup value back by a query, which takes the snapshot before the wait.
"""

from lib import ask, background, case, need, within


def steps(db):
    db.setup("CREATE TABLE invoices (number int)")
    holder, client = db.server(), db.connect(options="-c app.tenant=mine")
    holder.execute("BEGIN; LOCK invoices; INSERT INTO invoices VALUES (1)")
    client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    client.execute("RESET app.tenant")
    locking = background(ask, client, "LOCK invoices")
    need(within(20, lambda: ask(holder, "SELECT count(*) FROM pg_locks WHERE relation = 'invoices'::regclass AND NOT granted")), "the lock did not wait")
    holder.execute("COMMIT")
    locking.result()
    count = ask(client, "SELECT count(*) FROM invoices")
    assert count == 1, f"it counts {count} rows"


case(steps, direct=True)
