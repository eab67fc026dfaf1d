"""The XID of a line of `holdfast commits` finds that transaction's rows as their xmin, as the manual says (CM1).

Steps: a database that has used over 2^32 transaction ids is adopted; pg_resetwal stands in for that time. A client inserts a row,
and the operator looks for it by the XID of its line. With CONTROL=1 the database is new.
Expected: `WHERE xmin = 'XID'` finds the row.
Before: the XID has 64 bits, so PostgreSQL 18 answers 22003. PostgreSQL 15 cuts it to 32, and finds the row.
Cause: takeMarker (internal/shared/control/pgservices/lastcommits.go) lists the marker's full id.
"""

import json
import os
import re
import shutil
import subprocess

from lib import HOLDFAST, SPARE_PORT, ask, case, dial, kill_family, need, value, wait_for


def adopt(db, epoch):
    data, password = db.shared / "old", db.login()["password"]
    db.stop()
    shutil.rmtree(db.dir / "db1")
    db.pg("initdb", "-U", "postgres", "--no-sync", "-D", data)
    with db.plain_server(data) as login:
        with dial(**login) as session:
            session.execute(f"ALTER ROLE postgres PASSWORD '{password}'")
            session.execute("CREATE DATABASE app")
        db.pg("pg_ctl", "stop", "-D", data)
    db.pg("pg_resetwal", "-e", epoch, data)
    config = db.dir / "conf" / "db1.toml"
    config.write_text(config.read_text().replace("[agent]\n", f"[agent]\nadopt = true\ndata_dir = '{data}'\n"))
    agent = subprocess.Popen([HOLDFAST, "agent", "--config", config], stderr=subprocess.DEVNULL)
    db.cleanup.callback(agent.wait)
    db.cleanup.callback(agent.terminate)
    wait_for(lambda: db.status().get("serving"), "the database was not adopted")
    config, credential = db.dir / "conf" / "proxy1.toml", db.holdfast("credential").stdout.strip()
    config.write_text(re.sub(r"(?m)^credential = .*", f"credential = '{credential}'", config.read_text()))
    proxy = subprocess.Popen([HOLDFAST, "proxy", "--config", config], stderr=subprocess.DEVNULL)
    db.cleanup.callback(kill_family, proxy)


def steps(db):
    adopt(db, epoch=0 if os.environ.get("CONTROL") else 1)
    need(not db.writes_within(60, "CREATE TABLE IF NOT EXISTS t (n int)"), "the proxy does not serve")
    client = db.connect()
    pid, xmin = value(client, "SELECT pg_backend_pid()"), value(client, "INSERT INTO t VALUES (1) RETURNING xmin::text")
    result = db.holdfast("commits", "proxy1", "--json")
    need(result.stdout, result.stderr)
    ((xid, full),) = [(line["xid"], line.get("full_xid")) for line in json.loads(result.stdout)["commits"] if line["pid"] == pid]
    found = ask(client, f"SELECT count(*) FROM t WHERE xmin = '{xid}'")
    assert found == 1, f"the row's xmin is {xmin}, holdfast commits gives {xid}, and a search by that answers {found}"
    status = ask(client, f"SELECT pg_xact_status('{full}')")
    assert status == "committed", f"the status of {full} is {status}"


case(steps, replicas=0)
