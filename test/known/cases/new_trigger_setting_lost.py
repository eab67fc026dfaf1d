"""A setting that a write has made is still the session's after a failover, or the client gets an error (P5).

Steps: an INSERT waits for the lock of a migration, which then gives its table a trigger, which sets work_mem for
the session. The INSERT commits, and the primary dies before it replies.
Expected: the session has the new work_mem, or gets an error.
Today: the INSERT is acknowledged, and the setting is gone.
"""

from lib import ask, background, case, failed, need, within


def steps(db):
    def waiting(event):
        find = f"SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = '{event}'"
        need(within(3, lambda: ask(server, find)), f"no backend waits for {event}")
        return ask(server, find)

    db.setup("CREATE TABLE t (n int)", "CREATE TABLE gate ()", "INSERT INTO t VALUES (0)",
             """CREATE FUNCTION tune() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN SET work_mem = '77MB'; PERFORM FROM gate; RETURN NEW; END $$""")
    client, server, migration, gate = db.connect(), db.server(), db.connect(proxy=1), db.server()
    gate.execute("BEGIN; LOCK gate")
    migration.execute("BEGIN; LOCK t")
    write = background(ask, client, "INSERT INTO t VALUES (1)")
    backend = waiting("relation")
    migration.execute("CREATE TRIGGER tune BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION tune()")
    migration.execute("COMMIT")

    senders = db.stall_replication()
    gate.execute("ROLLBACK")
    need(waiting("SyncRep") == backend, "the INSERT ran again on another backend")
    db.freeze([backend])
    db.thaw(senders)
    server.execute("CREATE TABLE later ()")  # so the standbys have the INSERT's commit too
    db.stalled = db.status()
    db.fail_over([backend])

    told, setting = write.result(), ask(client, "SHOW work_mem")
    assert failed(told) or failed(setting) or setting == "77MB", f"the INSERT was answered {told}, and work_mem is {setting}"


case(steps)
