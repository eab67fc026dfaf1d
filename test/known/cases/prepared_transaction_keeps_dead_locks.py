"""After a failover, no read waits for a lock of a transaction that died with the primary (P7).

Steps: leave a prepared transaction open. Another transaction alters a table, and the primary dies before it commits.
Read the table.
Expected: every read is answered within 10 s.
Today: the other standby keeps the lock for as long as the prepared transaction is open, and reads there wait.
"""

from lib import ask, background, case, need, within


def steps(db):
    db.setup("CREATE TABLE t (n int)", "BEGIN; CREATE TABLE other (); PREPARE TRANSACTION 'old'")
    db.server().execute("BEGIN; ALTER TABLE t ADD m int")
    db.setup("CREATE TABLE later ()")  # so the standbys have the lock
    db.fail_over()
    need(within(30, db.healthy), "the standbys did not catch up")
    clients = [db.connect(proxy=i % 2) for i in range(8)]
    reads = [background(lambda client: [ask(client, "SELECT count(*) FROM t") for _ in range(20)], client) for client in clients]
    within(12, lambda: all(read.done() for read in reads))
    waiting = sum(not read.done() for read in reads)
    db.once("ROLLBACK PREPARED 'old'")
    assert not waiting, f"{waiting} of 8 clients still wait after 12 s"


case(steps, settings={"max_prepared_transactions": "2"})
