"""A subscriber's table catches up after a failover that comes just as its first copy has ended.

Steps: locks hold the table's worker before it makes its slot, and the apply worker, so that the table stays unready after its copy.
The backends through which the standbys copy slots are paused, and the table's worker is let go. They go on if it has not committed in 2 s.
The primary crashes as soon as it has.
Expected: the table becomes ready, with rows 1 and 2.
Before: its workers failed for ever, since the new primary had no slot for the table.
Cause: the end of the copy was answered before any standby had that slot.
"""

from lib import ask, case, dial, need_version, wait_for, within

TABLES = "CREATE TABLE t (n int PRIMARY KEY); CREATE TABLE earlier (n int)"
STATE = "SELECT srsubstate::text FROM pg_subscription_rel WHERE srrelid = 't'::regclass"
WAITERS = "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = '{}'::regclass"
COPIES = "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary"
COPIER = "query ~ 'holdfast slot |pg_sync_replication_slots'"


def steps(db):
    db.setup(TABLES, "CREATE PUBLICATION feed FOR TABLE earlier", "INSERT INTO t VALUES (1)")
    db.pg("initdb", "-U", "postgres", "--no-sync", "subscriber")
    server = db.plain_server(db.shared / "subscriber", "wal_retrieve_retry_interval = 100ms", "autovacuum = off")
    with server as login, dial(**login) as subscriber, dial(**login) as holds_copy, dial(**login) as holds_apply:
        source = " ".join(f"{key}={text}" for key, text in db.login().items())
        subscriber.execute(TABLES)
        subscriber.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (failover, copy_data = false)")
        primary, standbys = db.primary(), db.standbys()
        for standby in map(db.server, standbys):
            wait_for(lambda: ask(standby, COPIES) == 1, "the subscription's slot was not copied")

        holds_copy.execute("BEGIN; LOCK t IN SHARE MODE")
        db.setup("ALTER PUBLICATION feed ADD TABLE t")
        subscriber.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION")
        wait_for(lambda: ask(subscriber, WAITERS.format("t")) == 1, "the table's worker did not start")
        holds_apply.execute("BEGIN; LOCK earlier IN SHARE MODE")
        db.setup("INSERT INTO earlier VALUES (1)")
        wait_for(lambda: ask(subscriber, WAITERS.format("earlier")) == 1, "the apply worker did not wait")

        before, copiers = db.status()["epoch"], []
        for node in standbys:
            wait_for(lambda: (found := db.processes(node, COPIER)) and not copiers.extend(found), "no backend copies slots")
        db.freeze(copiers)
        holds_copy.execute("ROLLBACK")
        if not within(2, lambda: ask(subscriber, STATE) == "f"):
            db.thaw(copiers)
            wait_for(lambda: ask(subscriber, STATE) == "f", "the copy did not end")
        db.crash(primary)
        db.thaw(copiers)
        wait_for(lambda: (now := db.status()).get("serving") and now["epoch"] > before, "no primary served after the crash")

        holds_apply.execute("ROLLBACK")
        db.setup("INSERT INTO t VALUES (2)")
        within(60, lambda: ask(subscriber, STATE) == "r" and ask(subscriber, "SELECT count(*) FROM t") == 2)
        state, rows = ask(subscriber, STATE), ask(subscriber, "SELECT array_agg(n ORDER BY n) FROM t")
        assert (state, rows) == ("r", [1, 2]), f"after 60 s the table is in state {state}, with rows {rows}"


case(steps, before=lambda: need_version(17), settings={"wal_level": "logical"})
