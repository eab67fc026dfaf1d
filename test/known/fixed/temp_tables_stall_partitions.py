"""What others do to the catalog costs a statement no reading of its table's partitions, or of its namesakes.

Steps: an ordinary role has a table of 500 partitions, and 100 schemas have a namesake of another. Each kind of unrelated change is made, through
the first proxy or directly, and a read, a write and a block follow through the second. That proxy's calls to the agent are counted, and so are
the pages that the agent reads on the primary meanwhile. Then a direct transaction validates a constraint of the table, and stays open.
Expected: a transaction has the agent look once at most, at a few pages, and fetches what that has found. Beside the open transaction it makes no call.
A trigger that a superuser then slips onto one partition, past the event trigger, is still found in time.
"""

import itertools
import re
import statistics
import urllib.request

from lib import PATIENCE, case, value, within

PARTITIONS, NAMESAKES, ROUNDS, MOST_PAGES = 500, 100, 5, 500
TEMPORARY = "CREATE TEMP TABLE scratch (i serial PRIMARY KEY); DROP TABLE scratch"
CHANGES = [TEMPORARY, "TRUNCATE other", "INSERT INTO other VALUES (1); ANALYZE other", "VACUUM FULL other", "CREATE TABLE made{0} (i int)",
           "CREATE FUNCTION made{0}() RETURNS int RETURN 1"]
NEW_PARTITION = "CREATE TABLE readings{0} PARTITION OF readings FOR VALUES IN ({0})"
WORK = [["SELECT * FROM readings, orders WHERE device = 1"], ["INSERT INTO readings VALUES (2)"], ["BEGIN", "INSERT INTO readings VALUES (3)", "TABLE orders", "COMMIT"]]


def steps(db):
    shop, serial = db.role("shop"), itertools.count(PARTITIONS + 1)
    db.setup("ALTER DATABASE app OWNER TO shop", "CREATE EXTENSION pg_stat_statements")
    superuser, direct, proxied = db.server(), db.server(**shop), db.connect(0, **shop)
    direct.execute("CREATE TABLE other (i int); CREATE TABLE readings (device int CONSTRAINT known CHECK (device > 0)) PARTITION BY LIST (device)")
    for count, make in (PARTITIONS, NEW_PARTITION.replace("{0}", "%1$s")), (NAMESAKES, "CREATE SCHEMA t%1$s CREATE TABLE orders (id int)"):
        for first in range(1, count, 100):
            proxied.execute(f"DO $$ BEGIN FOR i IN {first}..{first + 99} LOOP EXECUTE format('{make}', i); END LOOP; END $$")
    # So many objects make the catalog too large to be read whole for a statement. The setting evades the event trigger.
    superuser.execute("SET holdfast.node = none; DO $$ BEGIN FOR i IN 1..5000 LOOP EXECUTE format('CREATE FUNCTION f%s() RETURNS int RETURN 1', i); END LOOP; END $$")
    session = db.connect(1, options="-c search_path=t1,public", **shop)

    def totals():
        with urllib.request.urlopen(db.proxies[1]["http"] + "/metrics") as page:
            calls = float(re.search(r'^holdfast_agent_requests_total\{kind="call"\} (\S+)', page.read().decode(), re.M)[1])
        return calls, value(superuser, "SELECT sum(shared_blks_hit + shared_blks_read) FROM pg_stat_statements(false) WHERE userid <> 'shop'::regrole")

    def cost(statements, job=None, change=None):
        """The medians leave out the agent's own passes, and the first use of a backend."""
        costs = []
        for _ in range(ROUNDS):
            if job:
                job.execute(change.format(next(serial)))
            before = totals()
            for sql in statements:
                session.execute(sql)
            costs.append([after - then for after, then in zip(totals(), before)])
        return [statistics.median(column) for column in zip(*costs)]

    def is_cheap(job, change, statements, most_calls):
        """The agent may need a pass of its own first, and a proxy the news of a change."""
        def holds():
            seen[:] = cost(statements, job, change)
            return seen[0] <= most_calls and seen[1] <= MOST_PAGES

        seen = []
        assert within(PATIENCE, holds), f"{statements} costs {seen[0]} calls and {seen[1]} pages beside: {change}"

    for statements in WORK:
        for job, change in *itertools.product([proxied, direct], CHANGES[:4]), *itertools.product([proxied], CHANGES[4:]):
            is_cheap(job, change, statements, 1 if change == TEMPORARY else 2)
    is_cheap(proxied, NEW_PARTITION, WORK[1], 2)

    direct.execute("BEGIN; ALTER TABLE readings VALIDATE CONSTRAINT known")
    for statements in WORK:
        is_cheap(None, "an open VALIDATE CONSTRAINT", statements, 0)
    direct.execute("COMMIT")

    direct.execute("CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.mark', 'made', false); RETURN NEW; END$$")
    session.execute(WORK[1][0])
    superuser.execute("SET synchronous_commit = off; CREATE TRIGGER mark BEFORE INSERT ON readings2 FOR EACH ROW EXECUTE FUNCTION mark()")
    session.execute(WORK[1][0])
    seen = db.everywhere(session, "SELECT current_setting('app.mark', true)", **shop)
    assert seen == {"made"}, f"the setting that a new trigger has made is {seen}"


case(steps, settings={"shared_preload_libraries": "pg_stat_statements", "autovacuum": "off"})
