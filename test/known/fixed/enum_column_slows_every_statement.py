"""Where the event trigger is in force, a table with an enum column costs no more than another.

Steps: a client reads such a table in rounds of 100, and counts its proxy's calls to the agent. Then the database's default turns event_triggers off.
Expected: hardly any calls once the proxy knows of the trigger, and afterwards one for each read.
Before: from PostgreSQL 17, each read waited for a call of some milliseconds.
Cause: no backend's check showed a change to a type, so the agent was asked.
"""

import re
from urllib.request import ProxyHandler, build_opener

from lib import PORT, case, need_version, value, within

READS = 100


def calls():
    with build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{PORT + 40}/metrics") as page:
        return float(re.search(r'^holdfast_agent_requests_total\{kind="call"\} (\S+)', page.read().decode(), re.M)[1])


def steps(db):
    db.setup("CREATE TYPE mood AS ENUM ('ok')", "CREATE TABLE t (n int, m mood)", "INSERT INTO t VALUES (1, 'ok')")
    client = db.connect()

    def looks():
        before = calls()
        for _ in range(READS):
            value(client, "SELECT n FROM t")
        return calls() - before > READS / 2

    assert within(10, lambda: not looks()), "most reads call the agent"
    db.setup("ALTER DATABASE app SET event_triggers = off", "CREATE TABLE later ()")
    client = db.connect()
    assert within(10, looks), "the reads do not look for changes that no trigger announces"


case(steps, before=lambda: need_version(17))
