"""Bystanders' waits beside changes to the catalog. SCHEMA=partitions|namesakes, SIZE, FORMS and SPAN choose the runs.

Run it as a case: see test/known/cases/lib.py.
"""

import os
import random
import re
import statistics
import sys
import time
import urllib.request

sys.path.insert(0, os.path.join(os.path.dirname(__file__), "../../test/known/cases"))
from lib import ask, background, case, failed

SCHEMA, SIZE, SECONDS = os.environ.get("SCHEMA", "partitions"), int(os.environ.get("SIZE", 2000)), int(os.environ.get("SPAN", 6))
SESSIONS, RATE, KEYS = 20, 300, 10
READ, WRITE = "SELECT * FROM readings WHERE device = {} LIMIT 1", "INSERT INTO readings (device) VALUES ({})"
MIX = [[READ]] * 5 + [[WRITE], ["BEGIN", WRITE + " RETURNING id", "COMMIT"]]
TEMP = "CREATE TEMP TABLE scratch (i int); DROP TABLE scratch"
FORMS = {  # the statement, its pause, and whether it goes past the proxies
    "quiet": (None, 0.2, False),
    "temp": (TEMP, 0.2, False),
    "direct-temp": (TEMP, 0.2, True),
    "truncate": ("TRUNCATE public.other", 0.2, False),
    "analyze": ("ANALYZE public.other", 0.2, False),
    "vacuum": ("VACUUM public.other", 0.2, True),
    "create": ("CREATE TABLE public.made{} (i int)", 0.2, False),
    "direct-create": ("CREATE TABLE public.made{} (i int)", 0.2, True),
    "partition": ("CREATE TABLE readings{0} PARTITION OF readings FOR VALUES FROM ({0}) TO ({0} + 1)", 1, False),
    "validate": (None, 0.2, True),
}
serial = iter(range(10**6, 10**7))


def load(sessions, beside):
    start, waits, errors = time.monotonic(), [], []
    end = start + SECONDS

    def work(session):
        due = start
        while (due := due + random.expovariate(RATE / len(sessions))) < end:
            time.sleep(max(0, due - time.monotonic()))
            if time.monotonic() < end:
                key = random.randint(1, KEYS)
                errors.extend(filter(failed, [ask(session, sql.format(key)) for sql in random.choice(MIX)]))
            waits.append(time.monotonic() - due)

    for client in [background(beside, end), *(background(work, session) for session in sessions)]:
        client.result()
    return f"{statistics.median(waits) * 1000:7.1f} {statistics.quantiles(waits, n=100)[98] * 1000:7.1f} {errors[:1] or ''}"


def steps(db):
    role, primary = db.role("shop"), db.primary()
    db.setup("ALTER DATABASE app OWNER TO shop")
    with db.server(**role) as server:
        server.execute("CREATE TABLE other (i int); CREATE TABLE kinds (device int PRIMARY KEY)")
        table = "CREATE TABLE {}readings (device int CONSTRAINT known CHECK (device > 0), id bigserial, PRIMARY KEY (device, id))"
        if SCHEMA == "partitions":
            server.execute(table.format("") + " PARTITION BY RANGE (device)")
            for first in range(1, SIZE, 100):  # in two levels, since each new partition takes as long as its parent has others
                server.execute(f"CREATE TABLE group{first} PARTITION OF readings FOR VALUES FROM ({first}) TO ({first + 100}) PARTITION BY LIST (device)")
            each = "CREATE TABLE readings{0} PARTITION OF group{1} FOR VALUES IN ({0});"
        else:
            each = "CREATE SCHEMA t{0};" + table.format("t{0}.") + ";"
        for first in range(1, SIZE, 100):
            server.execute("".join(each.format(i, first) for i in range(first, first + 100)))
    db.server().execute("ANALYZE")

    def calls():
        pages = [urllib.request.urlopen(proxy["http"] + "/metrics").read().decode() for proxy in db.proxies]
        return sum(int(re.search(r'agent_requests_total\{kind="call"\} (\S+)', page)[1]) for page in pages)

    for way, connect in ("direct", lambda i: db.server(primary, **role)), ("proxies", lambda i: db.connect(i % 2, **role)):
        sessions, jobs = [connect(i) for i in range(SESSIONS)], {False: connect(0), True: db.server(primary, **role)}
        for i, session in enumerate([*sessions, *jobs.values()]):
            session.execute(f"SET search_path = t{i % KEYS + 1}, public")
            session.execute(READ.format(1))
        time.sleep(2)
        load(sessions, lambda end: None)
        for form in os.environ.get("FORMS", ",".join(FORMS)).split(","):
            sql, pause, direct = FORMS[form]
            if form == "partition" and SCHEMA != "partitions" or way == "direct" and form not in os.environ.get("DIRECT", form).split(","):
                continue

            def beside(end):
                if form == "validate":
                    jobs[True].execute("BEGIN; ALTER TABLE readings VALIDATE CONSTRAINT known")
                while time.monotonic() < end:
                    if sql:
                        jobs[direct].execute(sql.format(next(serial)))
                    time.sleep(pause)
                if form == "validate":
                    jobs[True].execute("COMMIT")

            before = calls()
            print(f"{way:8} {form:14} median, p99: {load(sessions, beside)} calls: {calls() - before}", flush=True)
        for session in [*sessions, *jobs.values()]:
            session.close()


case(steps)
