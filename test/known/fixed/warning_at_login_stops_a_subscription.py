"""A subscription applies its rows in a database that has its own synchronous_commit (subscriptions.md: it is set to on, however it was created; W3).

Steps: a database has synchronous_commit = off, and a default_text_search_config that has since been dropped, so that each login logs a warning. Subscribe to a plain server
through a proxy, and publish a row. CONTROL=1 leaves that configuration in place.
Expected: the row arrives, as on a plain server.
Before the fix: it never does. Every worker is terminated as it starts, although the subscription's option is on, and the publisher keeps its WAL.
Cause: holdWorker judges synchronous_commit at a worker's first log line. A warning comes before the worker has applied the subscription's option over the database's value.
"""

import os

from lib import case, dial, value, within

TABLE = "CREATE TABLE t (n int PRIMARY KEY)"


def steps(db):
    server = db.server()
    for sql in (TABLE, "CREATE TEXT SEARCH CONFIGURATION words (COPY = simple)", "ALTER DATABASE app SET synchronous_commit = off",
                "ALTER DATABASE app SET default_text_search_config = 'public.words'", "SELECT" if os.environ.get("CONTROL") else "DROP TEXT SEARCH CONFIGURATION words"):
        server.execute(sql)
    db.pg("initdb", "-U", "postgres", "--no-sync", "publisher")
    with db.plain_server(db.shared / "publisher", "wal_level = logical") as login, dial(**login) as publisher:
        publisher.execute(f"{TABLE}; CREATE PUBLICATION feed FOR TABLE t")
        db.setup(f"CREATE SUBSCRIPTION feed CONNECTION '{' '.join(f'{key}={text}' for key, text in login.items())}' PUBLICATION feed")
        publisher.execute("INSERT INTO t VALUES (1)")
        arrived = within(20, lambda: value(server, "SELECT count(*) FROM t") == 1)
        ended = sum(log.read_text(errors="replace").count("terminating logical replication worker") for log in db.root.rglob("*.log"))
        assert arrived, (f"no row came in 20 s, and {ended} workers were terminated. The option is {value(server, 'SELECT subsynccommit FROM pg_subscription')}, "
                         f"and check says: {db.holdfast('check').stdout}")


case(steps)
