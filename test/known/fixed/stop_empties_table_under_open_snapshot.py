"""A report that is running when the primary's agent is stopped gets its rows or an error, and never an empty table.

Steps: two databases each have an unlogged table of 300,000 rows. In each, a client opens a repeatable-read block and reads
another table. Send SIGTERM to the primary's agent, which waits 10 s for them and then stops anyway. Each block counts its unlogged
table as soon as pg_locks shows that the agent is at it, or after 15 s, and commits.
Expected: each count is 300,000 or an error. With CONTROL=1 the tables are ordinary ones.
Before: in the database that the agent does first, the count is 0, and the block's COMMIT succeeds. SIGINT does the same at once.
"""

import os
import signal

from lib import ask, background, case, failed, need, within

ROWS, DATABASES = 300_000, ["app", "other"]
LOCKED = """SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
WHERE datname = current_database() AND relation = 'cache'::regclass AND mode = 'AccessExclusiveLock'"""


def steps(db):
    db.setup("CREATE DATABASE other")
    kind, blocks = "" if os.environ.get("CONTROL") else "UNLOGGED", []
    for name in DATABASES:
        db.setup("CREATE TABLE orders AS SELECT 1 AS id", f"CREATE {kind} TABLE cache (id int PRIMARY KEY, body text)",
                 f"INSERT INTO cache SELECT i, md5(i::text) FROM generate_series(1, {ROWS}) i", dbname=name)
    for name in DATABASES:
        report = db.connect(dbname=name)
        ask(report, "BEGIN ISOLATION LEVEL REPEATABLE READ")
        need(ask(report, "SELECT count(*) FROM orders") == 1, "the report did not begin")
        blocks.append((report, db.server(dbname=name)))

    def go_on(report, watcher):
        within(15, lambda: ask(watcher, LOCKED) != 0)
        return ask(report, "SELECT count(*) FROM cache"), ask(report, "COMMIT")

    os.kill(db.nodes[db.primary()]["agent_pid"], signal.SIGTERM)
    for count, end in [each.result(90) for each in [background(go_on, *block) for block in blocks]]:
        assert failed(count) or count == ROWS, f"a report counted {count} of {ROWS} rows during the stop, and its COMMIT got {end}"


case(steps)
