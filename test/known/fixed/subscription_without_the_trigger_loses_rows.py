"""A subscription loses no row in a failover, however it was made.

Steps: turn holdfast.event_trigger off, as docs/effects.md allows. Pause the primary's agent, and at once subscribe on that server to a table of a plain one.
The standbys elect another primary. Publish rows 1 to 20, let the agent go on, and publish row 21.
With CONTROL=1 the event trigger stays on.
Expected: all 21 rows arrive, or the statement fails.
Before: only row 21 does.
"""

import os
import time

from lib import ask, case, dial, failed, need, wait_for, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"


def steps(db):
    def rows():
        return db.once("SELECT coalesce(array_agg(n ORDER BY n), '{}') FROM t")

    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        publisher.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        db.setup(TABLE)
        if not os.environ.get("CONTROL"):
            db.setup("ALTER ROLE ALL SET holdfast.event_trigger = off")
            within(10, lambda: db.once("SELECT count(*) FROM pg_event_trigger") == 0)
        source = " ".join(f"{key}={text}" for key, text in login.items())
        before, server = db.status(), db.server(options="-c statement_timeout=5s")

        db.freeze(agent := [db.nodes[before["primary"]]["agent_pid"]])
        made = ask(server, f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (copy_data = off, create_slot = off)")
        need(not db.writes_within(15, "SELECT pg_current_xact_id()"), "no other node took over")
        publisher.execute("INSERT INTO t SELECT generate_series(1, 20)")
        position = ask(publisher, "SELECT pg_current_wal_lsn()")
        within(8, lambda: ask(publisher, f"SELECT confirmed_flush_lsn >= '{position}' FROM pg_replication_slots"))
        db.thaw(agent)
        if failed(made):
            return

        time.sleep(1)
        publisher.execute("INSERT INTO t VALUES (21)")
        wait_for(lambda: not failed(now := rows()) and 21 in now, "the subscription did not go on")
        assert rows() == list(range(1, 22)), f"rows 1 to 21 were published, and the cluster has {rows()}"


case(steps)
