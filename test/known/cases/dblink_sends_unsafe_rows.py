"""No statement passes on a commit that a failover then loses (P7).

Steps: 24 clients insert random values until commits skip the standbys. A statement sleeps, and then copies the
table to another server by dblink. Stall replication during its sleep, and fail over after the copy.
Expected: the cluster has every value that the other server was sent.
Today: it lacks those whose replies the proxies were still holding.
"""

import threading

from lib import SPARE_PORT, ask, background, case, dial, need, within

SEND = f"""CREATE FUNCTION send() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
    PERFORM pg_sleep(0.5);
    RETURN dblink_exec('host=127.0.0.1 port={SPARE_PORT} user=postgres',
                       format('INSERT INTO sent VALUES (%L)', (SELECT array_agg(v) FROM t)));
    END $$"""
SLEEPING = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


def steps(db):
    stop = threading.Event()

    def write(session):
        while not stop.is_set():
            ask(session, "INSERT INTO t VALUES (gen_random_uuid())")

    db.pg("initdb", "-U", "postgres", "--no-sync", "other")
    with db.plain_server(db.shared / "other") as login, dial(**login) as other:
        other.execute("CREATE TABLE sent (v uuid[])")
        db.setup("CREATE EXTENSION dblink", "CREATE TABLE t (v uuid)", SEND)
        sender, server, senders = db.connect(proxy=1), db.server(), db.processes(db.primary(), "backend_type = 'walsender'")
        writers = [background(write, db.connect()) for _ in range(24)]
        need(within(20, lambda: (db.status().get("commits") or {}).get("mode") == "async"), "the mode did not change")
        db.stalled = db.status()
        sent = background(ask, sender, "SELECT send()")
        need(within(2, lambda: ask(server, SLEEPING) == 1), "the statement did not start")
        db.freeze(senders)
        need(within(2, lambda: ask(other, "SELECT count(*) FROM sent") == 1), "nothing was sent")
        stop.set()
        db.fail_over(senders)
        for work in *writers, sent:
            work.result()
        lost = set(ask(other, "SELECT v FROM sent")) - set(db.once("SELECT array_agg(v) FROM t"))
        assert not lost, f"the other server was sent {len(lost)} rows that the cluster does not have"


case(steps, backends=8)
