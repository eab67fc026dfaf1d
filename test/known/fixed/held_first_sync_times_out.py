"""A subscriber's table becomes ready while a standby's replay lags (change-streams.md).

Steps: idle_in_transaction_session_timeout is 5 s. One standby's replay is frozen, and a subscription with failover is made through a proxy.
Expected: the table becomes ready. CONTROL=1 freezes nothing.
Before: it was copied again and again, since the server ended each copy's transaction while the proxy held its COMMIT.
"""

import os

from lib import ask, case, dial, need_version, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"
STATE = "SELECT srsubstate::text FROM pg_subscription_rel"


def steps(db):
    db.setup(TABLE, "CREATE PUBLICATION feed FOR TABLE t", "INSERT INTO t VALUES (1)")
    db.pg("initdb", "-U", "postgres", "--no-sync", "subscriber")
    with db.plain_server(db.shared / "subscriber", "wal_retrieve_retry_interval = 100ms") as login, dial(**login) as subscriber:
        subscriber.execute(TABLE)
        if not os.environ.get("CONTROL"):
            db.freeze(db.processes(db.standbys()[0], "backend_type = 'startup'"))
        source = " ".join(f"{key}={text}" for key, text in db.login().items())
        subscriber.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{source}' PUBLICATION feed WITH (failover)")
        assert within(70, lambda: ask(subscriber, STATE) == "r"), f"after 70 s the table is in state {ask(subscriber, STATE)}"
        assert ask(subscriber, "SELECT array_agg(n) FROM t") == [1], "the table lacks its row"


case(steps, before=lambda: need_version(17), settings={"wal_level": "logical", "idle_in_transaction_session_timeout": "5s"})
