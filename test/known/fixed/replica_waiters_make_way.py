"""Reads that wait on the replicas for a migration leave a backend to those of other tables, also if they call the same function.

Steps: on a budget of 12, alter a table in an open block. Sixteen clients count its rows. Others count another table's, and write to it, through both proxies.
Expected: those succeed, and then the sixteen do.
Before: the other table's count got 53300, since its function was taken for the locked table.
Versions: 15 and 18
"""

from lib import ask, background, case, failed, value, wait_for

WAITING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
LOCKED = "SELECT count(*) FROM pg_locks WHERE relation = to_regclass('altered') AND mode = 'AccessExclusiveLock'"


def steps(db):
    db.setup("CREATE TABLE altered (n int)", "CREATE TABLE other (n int)")
    readers, others, migration = [db.connect() for _ in range(16)], [db.connect(proxy=i) for i in range(2)], db.connect()
    servers = [db.server(node) for node in db.nodes]
    migration.execute("BEGIN; ALTER TABLE altered ADD m int")
    db.setup("INSERT INTO other VALUES (1)")  # its commit takes the lock to the standbys
    wait_for(lambda: all(value(server, LOCKED) for server in servers), "the lock did not reach the standbys")
    reads = [background(ask, reader, f"SELECT count(*) AS c{i} FROM altered") for i, reader in enumerate(readers)]
    wait_for(lambda: sum(value(server, WAITING) for server in servers) >= 8, "the reads did not get the backends")
    for session in others:
        for sql in "SELECT count(*) FROM other", "INSERT INTO other VALUES (1)":
            assert not failed(answer := ask(session, sql)), f"{sql} got {answer}"
    migration.execute("COMMIT")
    assert (answers := {read.result() for read in reads}) == {0}, f"the reads that waited got {answers}"


case(steps, backends=12)
