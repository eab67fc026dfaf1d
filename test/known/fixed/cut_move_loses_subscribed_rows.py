"""A move of the home that is interrupted costs a subscription no row (regions.md).

Steps: two regions of three nodes subscribe to a table of a plain server, which asks for a reply every second. Run `holdfast switchover --region east`.
Once a far node has been promoted, the home's agents pause, so it gets its own region's quorum and cannot open its epoch.
Publish 20 rows. The far region loses power, and the home goes on.
Expected: the cluster has every row that was published.
Before: the far winner applied them and confirmed them to the publisher, and the home elected again without them.
"""

from lib import EAST, WEST, Regions, ask, case, dial, value, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"


def steps(db):
    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical", "wal_sender_timeout = 2s") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        db.setup(TABLE, f"CREATE SUBSCRIPTION feed CONNECTION '{' '.join(f'{key}={text}' for key, text in login.items())}' PUBLICATION feed WITH (copy_data = off)")
        publisher.execute("INSERT INTO t VALUES (0)")
        wait_for(lambda: db.answer("SELECT count(*) FROM t") == 1, "the subscription did not begin")

        db.strand_a_move()
        quorum = db.frozen
        db.frozen, home = [], [db.hosts.agents[node].pid for node in WEST]
        db.freeze(home)
        db.thaw(quorum)
        publisher.execute("INSERT INTO t SELECT generate_series(1, 20)")
        position = value(publisher, "SELECT pg_current_wal_lsn()")
        within(6, lambda: ask(publisher, f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"))
        db.hosts.power_off(*EAST)
        db.thaw(home)

        publisher.execute("INSERT INTO t VALUES (21)")
        if not within(20, lambda: db.status().get("serving")):  # a cut at the moment of the change leaves neither region serving
            db.hosts.power_on(*EAST)
        wait_for(lambda: db.answer("SELECT max(n) FROM t") == 21, "the subscription did not go on")
        assert (rows := db.answer("SELECT count(*) FROM t")) == 22, f"the cluster has {rows} of 22 published rows"


case(steps, kind=Regions)
