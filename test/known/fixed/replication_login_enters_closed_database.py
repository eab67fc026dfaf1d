"""A client enters only the database that proxy.hba_file admits it to, also on a replication connection (S2, W6).

Steps: the rules admit the consumer's role `feed` to the database `app`, and reject it everywhere else. It asks for `app` with
replication=database and options='-c database=payroll', which any libpq client can, and reads a table that only `payroll` has.
With CONTROL=1 it leaves the option out.
Expected: the login is refused, as PostgreSQL refuses that option with 42704, or the connection is in `app`.
Before the fix: the connection is in `payroll`, and reads its rows. The proxy has judged and looked up only `app`.
Cause: parseOptions (internal/shared/login/startup.go) turns each -c into a Setting, and dialSender (internal/proxy/replication.go) puts
all Settings into the server's startup packet, behind `user` and `database`. The server takes the last of two parameters with one name,
and admits a proxy to every database. Only the agent's door has the check for this (isOfLogin in internal/shared/login/door.go).
"""

import os
import signal
from pathlib import Path

import psycopg

from lib import ask, case, failed, need, send_signal, within


def use_rules(db, text):
    rules, config = db.root / "hba.conf", db.dir / "conf" / f"{db.proxies[0]['name']}.toml"
    rules.write_text(text)
    need("[proxy]\n" in config.read_text(), "the configuration has no [proxy] table")
    config.write_text(config.read_text().replace("[proxy]\n", f'[proxy]\nhba_file = "{rules}"\n'))
    pids = db.proxy_pids()
    send_signal(signal.SIGHUP, [pid for pid in pids if b"HOLDFAST_WORKER=" not in Path(f"/proc/{pid}/environ").read_bytes()])


def steps(db):
    feed = db.role("feed", "REPLICATION IN ROLE pg_read_all_data")
    db.setup("CREATE DATABASE payroll")
    db.setup("CREATE TABLE salaries AS SELECT 'ann earns 90000' AS line", dbname="payroll")
    use_rules(db, "host app feed all scram-sha-256\nhost all feed all reject\nhost all all all scram-sha-256\n")
    for login in {}, {"replication": "database"}:
        need(within(5, lambda: "rejects" in str(db.once("SELECT 1", dbname="payroll", **feed, **login))), "the rules did not come into force")

    option = {} if os.environ.get("CONTROL") else {"options": "-c database=payroll"}
    try:
        session = db.connect(dbname="app", replication="database", **feed, **option)
    except psycopg.OperationalError as refusal:
        need(option, f"the plain login failed: {refusal}")
        return
    where, rows = ask(session, "SELECT current_database()"), ask(session, "SELECT line FROM salaries")
    assert where != "payroll" and failed(rows), f"a role that the rules reject in payroll is in {where}, and has read {rows!r}"


case(steps)
