"""A line that rejects still keeps its clients out after an adoption that has accepted it in agent.hba (adopting.md, What changes).

Steps: a plain server rejects one network, and all clients without TLS of one role. Copy both lines to agent.hba, as the refusal advises, and adopt it.
With CONTROL=1 they go to proxy.hba_file.
Expected: the adoption is refused, or the proxy admits neither client.
Before: the cluster opens, and both log in through the proxy.
"""

import os
import json

from lib import SPARE_PORT, Site, case, dial, failed, need, wait_for

REJECTS = ["host all clerk 127.0.0.1/32 reject", "hostnossl all payroll 127.0.0.0/24 reject"]
ADMIT = "host all all all scram-sha-256"


def steps(db):
    def logs_in(user):
        try:
            dial(host="127.0.0.1", port=SPARE_PORT, user=user, password="secret", dbname="app").close()
        except Exception:
            return False
        return True

    db.stop()
    data, rules = db.shared / "old", db.root / "proxy-hba.conf"
    db.pg("initdb", "-U", "postgres", "--no-sync", "--wal-segsize=1", data)
    (data / "pg_hba.conf").write_text("\n".join(["local all all trust", *REJECTS, ADMIT, ""]))
    db.pg("pg_ctl", "start", "-D", data, "-l", "old.log", "-o", f"-p {SPARE_PORT} -k {db.shared}")
    try:
        with dial(host=str(db.shared), port=SPARE_PORT, user="postgres") as session:
            session.execute("ALTER ROLE postgres PASSWORD 'secret'; CREATE USER clerk PASSWORD 'secret'; CREATE USER payroll PASSWORD 'secret'")
            session.execute("CREATE DATABASE app")
        need(logs_in("postgres") and not logs_in("clerk") and not logs_in("payroll"), "the old server does not go by its rules")
    finally:
        db.pg("pg_ctl", "stop", "-D", data)

    rules.write_text("\n".join([*REJECTS, ADMIT, ""]))
    places = {"agent": "adopt = true", "proxy": f'hba_file = "{rules}"'} if os.environ.get("CONTROL") else {"agent": f"adopt = true\nhba = {json.dumps(REJECTS)}"}
    site = Site(db, "site", data=data, **places)
    site.start("db1")
    wait_for(lambda: "keep out" in (site.dir / "db1.log").read_text() or site.command("ready").returncode == 0, "it neither opened nor was refused")
    if site.command("ready").returncode:
        return
    site.open()
    admitted = [user for user in ("clerk", "payroll") if not failed(site.ask("SELECT 1", user=user))]
    assert not admitted, f"the old server rejected {admitted}, who now log in"


case(steps, replicas=0)
