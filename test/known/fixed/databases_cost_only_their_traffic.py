"""The agent logs in to a database once, asks it nothing while it has no traffic, and a standby's agent is ready to take it over.

Steps: ten databases are each written to. They then rest beside a busy one, have traffic and DDL again, and the primary crashes.
Expected: each has one connection of the agent's on every node throughout, and on the primary at least eight of those run nothing while they rest.
"""

import time

from lib import case, value, within

NAMES = [f"tenant{i}" for i in range(10)]
WATCHERS = """SELECT datname, pid, query_start FROM pg_stat_activity
    WHERE application_name = 'holdfast control' AND datname LIKE 'tenant%' AND backend_start < now() - interval '2 s'"""


def steps(db):
    def watchers(node):
        return set(servers[node].execute(WATCHERS).fetchall())

    def pids(node):
        return {(name, pid) for name, pid, _ in watchers(node)}

    def all_watched(node):
        return sorted(name for name, _ in pids(node)) == sorted(NAMES)

    def rests():
        """Each database is owed one last pass, which comes later on a slow machine. So they need not rest at the same time."""
        before = watchers(primary)
        for _ in range(30):
            value(busy, "INSERT INTO t DEFAULT VALUES")
            time.sleep(0.05)
        restless.difference_update(name for name, _, _ in watchers(primary) & before)
        return len(restless) <= 2  # one whose pass was starved is polled until the next, for fifty times as long

    db.setup(*(f"CREATE DATABASE {name}" for name in NAMES))
    busy, sessions = db.connect(), [db.connect(i % 2, dbname=name) for i, name in enumerate(NAMES)]
    for session in busy, *sessions:
        value(session, "CREATE TABLE t (n int)")
    primary, servers = db.primary(), {node: db.server(node) for node in db.nodes}
    for node in db.nodes:
        assert within(30, lambda: all_watched(node)), f"the agent of {node} stays only in {sorted(pids(node))}"
    restless = set(NAMES)
    assert within(60, rests), f"the agent keeps asking {sorted(restless)}, which have no traffic"

    kept = {node: pids(node) for node in db.nodes}
    for session in sessions:
        value(session, "ALTER TABLE t ADD COLUMN m serial")
        value(session, "INSERT INTO t DEFAULT VALUES")
    assert pids(primary) >= kept[primary], "the agent has logged in again"

    db.fail_over()
    assert [value(session, "INSERT INTO t DEFAULT VALUES RETURNING m") > 1 for session in sessions] == [True] * len(NAMES)
    winner = db.primary()
    assert pids(winner) >= kept[winner], "the new primary's agent has logged in again"


case(steps, settings={"autovacuum": "off"})
