"""A stop of all nodes keeps unlogged tables beside a subscription's commit that waits for the standbys, and loses no subscribed row.

Versions: 15 and 18
Steps: stop the standbys. Publish a row, whose commit then waits. Stop the primary, and start all.
Expected: the agent exits with 0, the publisher has not been told of the row by then, and both tables have theirs.
The danger: a clean shutdown waits for that worker.
"""

from lib import Hosts, ask, case, dial, value, wait_for

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"


def steps(db):
    db.stop()
    hosts = Hosts(db)
    hosts.power_on(*db.nodes)
    wait_for(db.could_switch_over, "the cluster did not open again")
    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        primary, standbys, server = db.primary(), db.standbys(), db.server()
        server.execute(f"{TABLE}; CREATE UNLOGGED TABLE cache AS SELECT 1 AS n")
        server.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{' '.join(f'{key}={text}' for key, text in login.items())}' PUBLICATION feed WITH (copy_data = off)")
        publisher.execute("INSERT INTO t VALUES (1)")
        wait_for(lambda: value(server, "SELECT count(*) FROM t") == 1, "the subscription did not begin")
        for node in standbys:
            hosts.agents[node].terminate()
            hosts.agents[node].wait()
        publisher.execute("INSERT INTO t VALUES (2)")
        published = value(publisher, "SELECT pg_current_wal_lsn()")
        wait_for(lambda: db.processes(primary, "wait_event = 'SyncRep' AND backend_type ~ 'logical'"), "the worker does not wait")
        hosts.agents[primary].terminate()
        assert hosts.agents[primary].wait() == 0, (db.root / f"{primary}.log").read_text()[-500:]
        assert ask(publisher, f"SELECT confirmed_flush_lsn < '{published}' FROM pg_replication_slots") is True, "a row that no standby has was confirmed"
        hosts.power_on(*db.nodes)
        wait_for(db.could_switch_over, "the cluster did not open again")
        server = db.server()
        assert value(server, "SELECT count(*) FROM cache") == 1, "the unlogged table is empty"
        wait_for(lambda: value(server, "SELECT count(*) FROM t") == 2, "the published row does not arrive")


case(steps)
